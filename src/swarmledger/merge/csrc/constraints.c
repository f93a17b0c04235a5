/* The flags of a chunk's matrices. constraints.py describes them, and gives the same bytes in NumPy. */
#include "kernels.h"

#ifdef HAS_AVX2_DISPATCH
#include <immintrin.h>
#endif

enum { BLOCK_SIZE = 128, PIECE_SIZE = 2048, WORD_BITS = 56 };

/* The bitmaps of one chunk. `flags`, `defaults` and `other` each have `size` bytes and their padding. */
typedef struct {
    Quantization quantization;
    const uint8_t *base;
    size_t block_size, size;
    uint8_t *flags, *defaults, *other;
} Bitmaps;

#define FOR_EACH_RUN(run, quantization) \
    for (const Run *run = (quantization).runs; run < (quantization).runs + (quantization).run_count; run++)

/* Calls `function` with its last argument, the element width, as a compile-time constant. */
#define DISPATCH_WIDTH(run, function, ...)                     \
    (get_width((run)->type) == 2   ? function(__VA_ARGS__, 2)  \
     : get_width((run)->type) == 4 ? function(__VA_ARGS__, 4)  \
                                   : function(__VA_ARGS__, 8))

static Bitmaps measure_bitmaps(Quantization quantization) {
    size_t block_count = 0, element_count = 0;
    FOR_EACH_RUN(run, quantization) {
        block_count += (run->position % BLOCK_SIZE + run->count + BLOCK_SIZE - 1) / BLOCK_SIZE;
        element_count += quantization.code_bits == 2 ? run->count : 0;
    }
    size_t block_size = (block_count + 7) / 8;
    return (Bitmaps){.quantization = quantization, .block_size = block_size, .size = block_size + (element_count + 7) / 8};
}

/* An encoding comes first, and three bitmaps follow. */
size_t get_flags_capacity(Quantization quantization) {
    return 4 * get_bitmap_capacity(measure_bitmaps(quantization).size);
}

static Bitmaps create_bitmaps(uint8_t *work_space, Quantization quantization, const uint8_t *base) {
    Bitmaps bitmaps = measure_bitmaps(quantization);
    size_t capacity = get_bitmap_capacity(bitmaps.size);
    memset(work_space + capacity, 0, 3 * capacity);
    bitmaps.base = base, bitmaps.flags = work_space + capacity;
    bitmaps.defaults = bitmaps.flags + capacity, bitmaps.other = bitmaps.defaults + capacity;
    return bitmaps;
}

/* Each width compares in its own type, so that a vector holds as many elements as possible. */
#define FOR_WIDTH(width, statement)                          \
    if ((width) == 2) {                                      \
        typedef uint16_t Bits;                               \
        typedef Uint16 Element;                              \
        statement;                                           \
    } else if ((width) == 4) {                               \
        typedef uint32_t Bits;                               \
        typedef Uint32 Element;                              \
        statement;                                           \
    } else {                                                 \
        typedef uint64_t Bits;                               \
        typedef Uint64 Element;                              \
        statement;                                           \
    }
#define IS_NEGATIVE(bits) ((bits) > (Bits)((Bits)1 << (8 * sizeof(Bits) - 1)))

INLINE int has_negative(const uint8_t *data, int count, int width) {
    enum { PREFIX_COUNT = 32 };
    FOR_WIDTH(width, {
        Bits maximum = 0;
        const Element *values = (const Element *)data;
        /* Most blocks have a negative value among their first ones. */
        for (int i = 0; count >= PREFIX_COUNT && i < PREFIX_COUNT; i++) maximum |= IS_NEGATIVE(values[i]);
        if (maximum) return 1;
        for (int i = 0; i < count; i++) maximum = values[i] > maximum ? values[i] : maximum;
        return IS_NEGATIVE(maximum);
    })
}

INLINE void clear_negatives(uint8_t *data, int count, int width) {
    FOR_WIDTH(width, {
        Element *values = (Element *)data;
        for (int i = 0; i < count; i++) values[i] = IS_NEGATIVE(values[i]) ? 0 : values[i];
    })
}

/* Without `data`, an element is flagged if the base is zero. */
INLINE void compare_elements(uint8_t *restrict flags, const uint8_t *data, const uint8_t *base, int count, int width) {
    FOR_WIDTH(width, {
        const Element *bases = (const Element *)base;
        if (data) for (int i = 0; i < count; i++) flags[i] = ((const Element *)data)[i] == bases[i];
        else for (int i = 0; i < count; i++) flags[i] = (Bits)(bases[i] << 1) == 0;
    })
}

#ifdef HAS_AVX2_DISPATCH
/* Like pack_flags, four bytes at a time. Returns the number of written bytes. */
__attribute__((target("avx2"))) static int pack_flags_avx2(uint8_t *bitmap, const uint8_t *flags, int byte_count) {
    const int64_t low = 0x0001020304050607, high = 0x08090A0B0C0D0E0F;
    const __m256i order = _mm256_setr_epi64x(low, high, low, high);
    for (int i = 0; i < byte_count / 4; i++) {
        __m256i reversed = _mm256_shuffle_epi8(_mm256_loadu_si256((const __m256i *)flags + i), order);
        ((Int32 *)bitmap)[i] = _mm256_movemask_epi8(_mm256_slli_epi16(reversed, 7));
    }
    return byte_count & ~3;
}
#endif

/* The first of eight flags becomes the highest bit of a byte. */
INLINE void pack_flags(uint8_t *restrict bitmap, const uint8_t *flags, int byte_count) {
    int start = 0;
#ifdef HAS_AVX2_DISPATCH
    if (__builtin_cpu_supports("avx2")) start = pack_flags_avx2(bitmap, flags, byte_count);
#endif
    for (int i = start; i < byte_count; i++) bitmap[i] = ((const Uint64 *)flags)[i] * UINT64_C(0x8040201008040201) >> 56;
}

/* Evaluates `statement` with the `index`, byte `offset` and element `count` of each block of `run`. */
#define FOR_EACH_BLOCK(run, index, statement)                                              \
    for (int64_t start = 0, count; start < (run)->count; start += count, (index)++) {      \
        count = BLOCK_SIZE - ((run)->position + start) % BLOCK_SIZE;                       \
        count = count < (run)->count - start ? count : (run)->count - start;               \
        size_t offset = (run)->offset + start * get_width((run)->type);                    \
        statement;                                                                         \
    }

/* Writes the flags of `chunk` to `bitmap`, or without `chunk` the default flags. */
MULTIVERSION static void measure_flags(uint8_t *restrict bitmap, const Bitmaps *bitmaps, const uint8_t *chunk) {
    _Alignas(64) uint8_t pending[PIECE_SIZE + 16];
    uint8_t *element_bitmap = bitmap + bitmaps->block_size;
    size_t index = 0;
    int pending_count = 0;
    memset(bitmap, 0, bitmaps->block_size);
    FOR_EACH_RUN(run, bitmaps->quantization) {
        if (chunk)
            FOR_EACH_BLOCK(run, index, {
                if (!DISPATCH_WIDTH(run, has_negative, chunk + offset, (int)count)) bitmap[index / 8] |= 128 >> index % 8;
            })
        for (int64_t start = 0; bitmaps->quantization.code_bits == 2 && start < run->count; start += PIECE_SIZE) {
            int count = run->count - start < PIECE_SIZE ? (int)(run->count - start) : PIECE_SIZE;
            size_t offset = run->offset + start * get_width(run->type);
            const uint8_t *data = chunk ? chunk + offset : NULL;
            DISPATCH_WIDTH(run, compare_elements, pending + pending_count, data, bitmaps->base + offset, count);
            pending_count += count;
            pack_flags(element_bitmap, pending, pending_count / 8);
            element_bitmap += pending_count / 8;
            memmove(pending, pending + (pending_count & ~7), 8);
            pending_count %= 8;
        }
    }
    memset(pending + pending_count, 0, 8);
    pack_flags(element_bitmap, pending, pending_count > 0);
}

INLINE void xor_bitmap(uint8_t *restrict target, const uint8_t *source, size_t size) {
    for (size_t i = 0; i < size; i++) target[i] ^= source[i];
}

INLINE void and_bitmap(uint8_t *restrict target, const uint8_t *source, size_t size) {
    for (size_t i = 0; i < size; i++) target[i] &= source[i];
}

/* Encodes `bitmaps->flags`, and overwrites them. */
INLINE size_t write_flags(uint8_t *output, const Bitmaps *bitmaps) {
    int has_elements = bitmaps->size > bitmaps->block_size + 1;
    /* The flags of the base have every element. */
    if ((!has_elements || bitmaps->flags[bitmaps->block_size] == 0xFF) &&
        memcmp(bitmaps->flags, bitmaps->defaults, bitmaps->size)) {
        measure_flags(bitmaps->other, bitmaps, bitmaps->base);
        if (!memcmp(bitmaps->flags, bitmaps->other, bitmaps->size)) return 0;
    }
    xor_bitmap(bitmaps->flags, bitmaps->defaults, bitmaps->size);
    return encode_bitmap(output, (Bytes){bitmaps->flags, bitmaps->size});
}

/* Returns 0 if `encoded` is malformed. */
INLINE int read_flags(uint8_t *bitmap, const Bitmaps *bitmaps, Bytes encoded) {
    if (!encoded.size) measure_flags(bitmap, bitmaps, bitmaps->base);
    else if (decode_bitmap(bitmap, bitmaps->size, encoded)) xor_bitmap(bitmap, bitmaps->defaults, bitmaps->size);
    else return 0;
    return 1;
}

MULTIVERSION size_t encode_flags(uint8_t *output, Quantization quantization, const uint8_t *chunk, const uint8_t *base) {
    Bitmaps bitmaps = create_bitmaps(output, quantization, base);
    measure_flags(bitmaps.flags, &bitmaps, chunk), measure_flags(bitmaps.defaults, &bitmaps, NULL);
    return write_flags(output, &bitmaps);
}

/* Returns 0 if an input is malformed. */
MULTIVERSION int intersect_flags(
    uint8_t *output, size_t *size, int *has_flags, Quantization quantization, const Input *inputs, size_t input_count,
    const uint8_t *base
) {
    Bitmaps bitmaps = create_bitmaps(output, quantization, base);
    measure_flags(bitmaps.defaults, &bitmaps, NULL);
    memset(bitmaps.flags, 0xFF, bitmaps.size);
    int is_clipped = 0;
    for (const Input *input = inputs; input < inputs + input_count; input++) {
        if (!read_flags(bitmaps.other, &bitmaps, input->encoded)) return 0;
        and_bitmap(bitmaps.flags, bitmaps.other, bitmaps.size);
        is_clipped |= input->scale != NO_CLIPPING;
    }
    if (is_clipped) measure_flags(bitmaps.other, &bitmaps, base), and_bitmap(bitmaps.flags, bitmaps.other, bitmaps.size);
    uint8_t set_bits = 0;
    for (size_t i = 0; i < bitmaps.size; i++) set_bits |= bitmaps.flags[i];
    *has_flags = set_bits != 0, *size = write_flags(output, &bitmaps);
    return 1;
}

/* Copies the flagged ones of `count` elements, whose flags start at the bit `first_index`. */
INLINE void restore_elements(
    uint8_t *restrict output, const uint8_t *base, const uint8_t *bitmap, size_t first_index, size_t count, int width
) {
    for (size_t start = 0; start < count; start += WORD_BITS) {
        size_t index = first_index + start, word_count = count - start < WORD_BITS ? count - start : WORD_BITS;
        uint64_t word = __builtin_bswap64(*(const Uint64 *)(bitmap + index / 8)) << index % 8 >> (64 - word_count);
        if (word == (UINT64_C(1) << WORD_BITS) - 1) memcpy(output + start * width, base + start * width, WORD_BITS * width);
        else for (; word; word &= word - 1) {
            size_t offset = (start + word_count - 1 - __builtin_ctzll(word)) * width;
            memcpy(output + offset, base + offset, width);
        }
    }
}

/* Corrects `chunk` in place. Returns 0 if `encoded` is malformed. */
MULTIVERSION int apply_flags(
    uint8_t *chunk, uint8_t *work_space, Quantization quantization, Bytes encoded, const uint8_t *base
) {
    Bitmaps bitmaps = create_bitmaps(work_space, quantization, base);
    measure_flags(bitmaps.defaults, &bitmaps, NULL);
    if (!read_flags(bitmaps.flags, &bitmaps, encoded)) return 0;
    size_t index = 0, element_index = 8 * bitmaps.block_size;
    FOR_EACH_RUN(run, quantization) {
        FOR_EACH_BLOCK(run, index, {
            if (bitmaps.flags[index / 8] & 128 >> index % 8) DISPATCH_WIDTH(run, clear_negatives, chunk + offset, (int)count);
        })
        if (quantization.code_bits != 2) continue;
        DISPATCH_WIDTH(run, restore_elements, chunk + run->offset, base + run->offset, bitmaps.flags, element_index,
                       run->count);
        element_index += run->count;
    }
    return 1;
}
