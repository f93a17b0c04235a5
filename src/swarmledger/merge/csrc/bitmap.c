/* The encoding of a bitmap. bitmap.py describes the format, and produces the same bytes in NumPy. */
#include "kernels.h"

enum { KIND_MASK = 7, KIND_TAG = 6, KIND_SHIFT = 3 };
enum { EMPTY, RAW, ONES, TRANSITIONS };
enum { LIST_HEADER_BYTES = 5 };

typedef struct {
    int low_bit_count;
    size_t low_size, high_size;
} ListLayout;

INLINE ListLayout get_list_layout(size_t count, size_t bitmap_size) {
    int low_bit_count = 63 - __builtin_clzll(8 * bitmap_size / count);
    size_t high_bit_count = count + (8 * bitmap_size >> low_bit_count);
    return (ListLayout){low_bit_count, (count * low_bit_count + 7) / 8, (high_bit_count + 7) / 8};
}

INLINE size_t get_list_size(size_t count, size_t bitmap_size) {
    ListLayout layout = get_list_layout(count, bitmap_size);
    return LIST_HEADER_BYTES + layout.low_size + layout.high_size;
}

/* Returns the 64 bits at the byte `offset`, with zeros after the end of `bytes`. */
INLINE uint64_t load_word(Bytes bytes, size_t offset) {
    if (offset + 8 <= bytes.size) return *(const Uint64 *)(bytes.data + offset);
    uint64_t word = 0;
    if (offset < bytes.size) memcpy(&word, bytes.data + offset, bytes.size - offset);
    return word;
}

INLINE uint64_t load_transitions(Bytes bitmap, size_t offset) {
    uint64_t word = load_word(bitmap, offset);
    word ^= word << 1 | (offset ? bitmap.data[offset - 1] >> 7 : 0);
    return offset + 8 <= bitmap.size ? word : word & ((UINT64_C(1) << 8 * (bitmap.size - offset)) - 1);
}

INLINE void write_list(uint8_t *restrict output, Bytes bitmap, size_t count, int has_transitions) {
    ListLayout layout = get_list_layout(count, bitmap.size);
    uint8_t *low = output + LIST_HEADER_BYTES, *high = low + layout.low_size + BITMAP_PADDING_BYTES;
    uint64_t low_word = 0, high_word = 0, low_mask = (UINT64_C(1) << layout.low_bit_count) - 1;
    size_t pending_count = 0, rank = 0, high_index = 0;
    memset(high, 0, layout.high_size);
    *(Uint32 *)(output + 1) = (uint32_t)count;
    for (size_t offset = 0; offset < bitmap.size; offset += 8) {
        uint64_t word = has_transitions ? load_transitions(bitmap, offset) : load_word(bitmap, offset);
        for (; word; word &= word - 1) {
            size_t position = 8 * offset + __builtin_ctzll(word), high_bit = (position >> layout.low_bit_count) + rank++;
            /* Both words stay in registers and are stored every time, which needs no branch and no load. */
            high_word = (high_bit / 64 == high_index ? high_word : 0) | UINT64_C(1) << high_bit % 64;
            ((Uint64 *)high)[high_index = high_bit / 64] = high_word;
            *(Uint64 *)low = low_word |= (position & low_mask) << pending_count;
            pending_count += layout.low_bit_count;
            low += pending_count / 8, low_word >>= pending_count & 56, pending_count %= 8;
        }
    }
    memmove(high - BITMAP_PADDING_BYTES, high, layout.high_size);
}

MULTIVERSION size_t encode_bitmap(uint8_t *restrict output, Bytes bitmap) {
    size_t one_count = 0, transition_count = 0;
    for (size_t offset = 0; offset < bitmap.size; offset += 8) {
        one_count += __builtin_popcountll(load_word(bitmap, offset));
        transition_count += __builtin_popcountll(load_transitions(bitmap, offset));
    }
    size_t count = transition_count < one_count ? transition_count : one_count;
    size_t size = count ? get_list_size(count, bitmap.size) : 1;
    int kind = !count ? EMPTY : size > bitmap.size ? RAW : count < one_count ? TRANSITIONS : ONES;
    output[0] = KIND_TAG | kind << KIND_SHIFT;
    if (kind == RAW) memcpy(output + 1, bitmap.data, bitmap.size);
    if (kind == ONES) write_list(output, bitmap, count, 0);
    if (kind == TRANSITIONS) write_list(output, bitmap, count, 1);
    return kind == RAW ? 1 + bitmap.size : size;
}

INLINE int read_list(uint8_t *restrict bitmap, size_t size, Bytes encoded) {
    size_t count = encoded.size > LIST_HEADER_BYTES ? *(const Uint32 *)(encoded.data + 1) : 0, rank = 0;
    if (!count || count > 8 * size || encoded.size != get_list_size(count, size)) return 0;
    ListLayout layout = get_list_layout(count, size);
    Bytes low = {encoded.data + LIST_HEADER_BYTES, encoded.size - LIST_HEADER_BYTES};
    Bytes high = {low.data + layout.low_size, layout.high_size};
    uint64_t low_mask = (UINT64_C(1) << layout.low_bit_count) - 1;
    for (size_t offset = 0; offset < high.size; offset += 8) {
        uint64_t word = load_word(high, offset);
        if (rank + __builtin_popcountll(word) > count) return 0;
        for (; word; word &= word - 1, rank++) {
            size_t low_bit = rank * layout.low_bit_count, upper = 8 * offset + __builtin_ctzll(word) - rank;
            size_t position = upper << layout.low_bit_count | (load_word(low, low_bit / 8) >> low_bit % 8 & low_mask);
            if (position >= 8 * size) return 0;
            bitmap[position / 8] |= 1 << position % 8;
        }
    }
    return rank == count;
}

MULTIVERSION int decode_bitmap(uint8_t *restrict bitmap, size_t size, Bytes encoded) {
    if (!encoded.size || (encoded.data[0] & KIND_MASK) != KIND_TAG) return 0;
    int kind = encoded.data[0] >> KIND_SHIFT;
    memset(bitmap, 0, size + BITMAP_PADDING_BYTES);
    if (kind == EMPTY) return encoded.size == 1;
    if (kind == RAW) return encoded.size == 1 + size && memcpy(bitmap, encoded.data + 1, size);
    if (kind > TRANSITIONS || !read_list(bitmap, size, encoded)) return 0;
    uint64_t carry = 0;
    for (size_t offset = 0; kind == TRANSITIONS && offset < size; offset += 8) {
        uint64_t word = *(Uint64 *)(bitmap + offset);
        for (int shift = 1; shift < 64; shift *= 2) word ^= word << shift;
        *(Uint64 *)(bitmap + offset) = word ^= carry;
        carry = -(word >> 63);
    }
    return 1;
}
