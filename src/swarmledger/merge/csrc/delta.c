/* Lossless coding of an array against the same array of the previous model. See journal/delta-coding.md.
 *
 * Each element's residual is the zigzagged difference of the bit patterns. A training step of a given size moves a
 * float by more units when its exponent is lower, so the residual's bit length is predicted as the block's scale
 * minus the base's exponent, and the residual is written in an exponential Golomb code of that order.
 *
 * A block has up to BLOCK_SIZE elements. Each kind of field has its own little-endian bit stream, so that NumPy can
 * decode all blocks at once. A stream of n bits takes n / 8 + 1 bytes. An encoding is:
 *   4 bytes     the offset of the scales
 *   modes       2 bits per block. An UNCHANGED block has no other fields.
 *   residuals   per element, the residual's low bits
 *   scales      9 bits per block
 *   classes     per element, its class in unary: that many zeros, then a one
 *   PADDING_BYTES zeros
 * With order k, class 0 has k low bits, and class c > 0 has a bit length of k + c, whose leading one is implied.
 * In mode SPARSE all classes are one higher, and class 0 is an unchanged element.
 *
 * The decoder never reads or writes out of bounds, whatever its input. The caller verifies the result's hash.
 */
#include "kernels.h"

#ifdef HAS_AVX2_DISPATCH
#include <immintrin.h>
#endif

enum { UNCHANGED, DENSE, SPARSE };
enum { BLOCK_SIZE = 256, MODE_BITS = 2, SCALE_BITS = 9, WORD_BITS = 56, MAX_CLASS = 33 };
enum { OFFSET_BYTES = 4, PADDING_BYTES = 8 };
/* An element takes at most 34 bits of class and 31 low bits. */
_Static_assert(DELTA_OUTPUT_MARGIN >= 9 * BLOCK_SIZE + 32, "a block must fit in the margin");

typedef struct {
    int width; /* 1, 2 or 4 bytes */
    int exponent_shift;
    uint32_t exponent_mask; /* 0 for integers */
} Format;

typedef struct {
    uint8_t *next;
    uint64_t pending;
    unsigned pending_count;
} BitWriter;

typedef struct {
    const uint8_t *data;
    size_t last_offset; /* of a whole word */
    size_t position;    /* in bits */
} BitReader;

typedef struct {
    BitWriter modes, residuals, scales, classes;
} Writers;

typedef struct {
    BitReader modes, residuals, scales, classes;
    size_t scales_offset;
} Readers;

INLINE void write_bits(BitWriter *writer, uint64_t bits, unsigned count) {
    writer->pending |= bits << writer->pending_count;
    writer->pending_count += count;
    memcpy(writer->next, &writer->pending, 8);
    writer->next += writer->pending_count >> 3;
    writer->pending >>= writer->pending_count & 56;
    writer->pending_count &= 7;
}

/* Returns at least WORD_BITS valid bits, unless the position is past the end. */
INLINE uint64_t peek_bits(const BitReader *reader) {
    size_t offset = reader->position >> 3;
    uint64_t word;
    memcpy(&word, reader->data + (offset < reader->last_offset ? offset : reader->last_offset), 8);
    return word >> (reader->position & 7);
}

INLINE uint32_t read_bits(BitReader *reader, unsigned count) {
    uint32_t bits = (uint32_t)(peek_bits(reader) & ((UINT64_C(1) << count) - 1));
    reader->position += count;
    return bits;
}

/* A memcpy of variable size compiles to a string instruction, which is slow to start. */
INLINE void copy_words(void *target, const void *source, int count) {
    for (int i = 0; i + 8 <= count; i += 8) memcpy((uint8_t *)target + 4 * i, (const uint8_t *)source + 4 * i, 32);
    for (int i = count & ~7; i < count; i++) ((Uint32 *)target)[i] = ((const Uint32 *)source)[i];
}

INLINE void load_elements(uint32_t *elements, const uint8_t *source, int count, int width) {
    prefetch_ahead(source, (size_t)(count * width));
    if (width == 4) copy_words(elements, source, count);
    if (width == 2) for (int i = 0; i < count; i++) elements[i] = source[2 * i] | source[2 * i + 1] << 8;
    if (width == 1) for (int i = 0; i < count; i++) elements[i] = source[i];
}

INLINE void store_elements(uint8_t *target, const uint32_t *elements, int count, int width) {
    if (width == 4) copy_words(target, elements, count);
    if (width == 2) for (int i = 0; i < count; i++) target[2 * i] = elements[i], target[2 * i + 1] = elements[i] >> 8;
    if (width == 1) for (int i = 0; i < count; i++) target[i] = elements[i];
}

INLINE int get_exponent(uint32_t element, Format format) {
    return (int)(element >> format.exponent_shift & format.exponent_mask);
}

INLINE int predict_order(int scale, uint32_t base, Format format) {
    int order = scale - get_exponent(base, format), max_order = 8 * format.width - 1;
    return order < 0 ? 0 : order > max_order ? max_order : order;
}

/* Codes of any length. The bits of a code that is longer than WORD_BITS are invalid. */
typedef struct {
    _Alignas(64) uint64_t bits[BLOCK_SIZE / 2], lengths[BLOCK_SIZE / 2];
} Codes;

/* Each write depends on the previous one, so vector code first concatenates neighboring codes. */
INLINE void join_fields(Codes *restrict joined, const uint32_t *fields, const int *lengths, int joined_count) {
    for (int i = 0; i < joined_count; i++) {
        uint64_t pair = ((const Uint64 *)fields)[i], length_pair = ((const Uint64 *)lengths)[i];
        joined->bits[i] = (pair & UINT32_MAX) | pair >> 32 << (length_pair & 63);
        joined->lengths[i] = (length_pair & UINT32_MAX) + (length_pair >> 32);
    }
}

INLINE void join_codes(Codes *restrict joined, const Codes *codes, int joined_count) {
    for (int i = 0; i < joined_count; i++) {
        joined->bits[i] = codes->bits[2 * i] | codes->bits[2 * i + 1] << (codes->lengths[2 * i] & 63);
        joined->lengths[i] = codes->lengths[2 * i] + codes->lengths[2 * i + 1];
    }
}

INLINE void write_classes(BitWriter *writer, const int *classes, int count) {
    _Alignas(64) uint32_t fields[BLOCK_SIZE];
    _Alignas(64) int lengths[BLOCK_SIZE];
    Codes codes, fours;
    for (int i = 0; i < count; i++)
        fields[i] = UINT32_C(1) << (classes[i] & 31), lengths[i] = classes[i] < 32 ? classes[i] + 1 : WORD_BITS + 1;
    join_fields(&codes, fields, lengths, count / 2);
    join_codes(&fours, &codes, count / 4);
    join_codes(&codes, &fours, count / 8);
    for (int i = 0; i < count; i += 8) {
        if (__builtin_expect(i + 8 <= count && codes.lengths[i / 8] <= WORD_BITS, 1))
            write_bits(writer, codes.bits[i / 8], codes.lengths[i / 8]);
        else
            for (int j = i; j < i + 8 && j < count; j++) write_bits(writer, UINT64_C(1) << classes[j], classes[j] + 1);
    }
}

INLINE void write_residuals(BitWriter *writer, const uint32_t *residuals, const int *lengths, int count) {
    Codes codes;
    join_fields(&codes, residuals, lengths, count / 2);
#pragma GCC unroll 4
    for (int i = 0; i < count / 2; i++) {
        if (__builtin_expect(codes.lengths[i] <= WORD_BITS, 1)) write_bits(writer, codes.bits[i], codes.lengths[i]);
        else for (int j = 2 * i; j < 2 * i + 2; j++) write_bits(writer, residuals[j], lengths[j]);
    }
    if (count % 2) write_bits(writer, residuals[count - 1], lengths[count - 1]);
}

/* AVX2 has no vector instruction for leading zeros. Clearing the second bit keeps the conversion from rounding up. */
INLINE int get_bit_length(uint32_t value) {
    int length = (int)(BIT_CAST(float, uint32_t, (float)(int32_t)(value & ~(value >> 1))) >> 23) - 126;
    return length < 0 ? 0 : length > 32 ? 32 : length;
}

typedef struct {
    int mode, scale;
} BlockHeader;

/* The sums are those of the changed elements' bit lengths, and of these plus the base's exponents. */
INLINE BlockHeader write_block_header(Writers *writers, int count, int changed_count, int length_sum, int scale_sum) {
    if (!changed_count) {
        write_bits(&writers->modes, UNCHANGED, MODE_BITS);
        return (BlockHeader){UNCHANGED};
    }
    /* SPARSE costs a bit per changed element, and saves the low bits of each unchanged one. */
    int is_sparse = (count - changed_count) * (length_sum - 2 * changed_count) > changed_count * changed_count;
    BlockHeader header = {is_sparse ? SPARSE : DENSE, (scale_sum + changed_count / 2) / changed_count};
    write_bits(&writers->modes, header.mode, MODE_BITS);
    write_bits(&writers->scales, header.scale, SCALE_BITS);
    return header;
}

INLINE void encode_block(Writers *writers, const uint32_t *values, const uint32_t *bases, int count, Format format) {
    _Alignas(64) uint32_t residuals[BLOCK_SIZE];
    _Alignas(64) int lengths[BLOCK_SIZE], classes[BLOCK_SIZE];
    int unused_bits = 32 - 8 * format.width;
    int changed_count = 0, length_sum = 0, scale_sum = 0;
    for (int i = 0; i < count; i++) {
        int32_t difference = (int32_t)((values[i] - bases[i]) << unused_bits) >> unused_bits;
        uint32_t residual = (uint32_t)difference << 1 ^ (uint32_t)(difference >> 31);
        int is_changed = residual != 0, length = get_bit_length(residual);
        residuals[i] = residual, lengths[i] = length;
        changed_count += is_changed;
        length_sum += length;
        scale_sum += (length + get_exponent(bases[i], format)) & -is_changed;
    }
    BlockHeader header = write_block_header(writers, count, changed_count, length_sum, scale_sum);
    if (header.mode == UNCHANGED) return;
    int scale = header.scale, is_sparse = header.mode == SPARSE;
    for (int i = 0; i < count; i++) {
        int order = predict_order(scale, bases[i], format), excess = lengths[i] - order;
        int is_written = -(!is_sparse | (lengths[i] != 0));
        classes[i] = ((excess > 0 ? excess : 0) + is_sparse) & is_written;
        lengths[i] = (excess > 0 ? lengths[i] - 1 : order) & is_written;
        residuals[i] &= (UINT32_C(1) << lengths[i]) - 1;
    }
    write_classes(&writers->classes, classes, count);
    write_residuals(&writers->residuals, residuals, lengths, count);
}

#ifdef HAS_AVX2_DISPATCH
#include "delta_avx2.h"
#endif

INLINE void encode_elements(Writers *writers, const uint8_t *data, const uint8_t *base, int count, Format format) {
    _Alignas(64) uint32_t values[BLOCK_SIZE], bases[BLOCK_SIZE];
#ifdef HAS_AVX2_DISPATCH
    if (format.width == 2 && count == BLOCK_SIZE && __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) {
        prefetch_ahead(data, 2 * BLOCK_SIZE), prefetch_ahead(base, 2 * BLOCK_SIZE);
        return encode_16_bit_block(writers, data, base, format);
    }
#endif
    load_elements(values, data, count, format.width);
    load_elements(bases, base, count, format.width);
    encode_block(writers, values, bases, count, format);
}

/* For each byte, the indices of its set bits, one in each byte. */
static uint64_t set_bit_indices[256];

__attribute__((constructor)) static void build_set_bit_indices(void) {
    for (int byte = 0; byte < 256; byte++)
        for (int bit = 7; bit >= 0; bit--)
            if (byte >> bit & 1) set_bit_indices[byte] = set_bit_indices[byte] << 8 | bit;
}

/* Finds the ones a byte at a time, without branches. Returns 0 if the input is malformed. */
INLINE int read_classes(BitReader *reader, uint8_t *classes, int count) {
    /* Positions are modulo 256, which exceeds any gap between ones in adjacent words. */
    uint8_t positions[1 + BLOCK_SIZE + 64], word_position = 0, max_class = 0;
    positions[0] = 255;
    for (int found_count = 0;; word_position += WORD_BITS, reader->position += WORD_BITS) {
        uint64_t word = peek_bits(reader) & ((UINT64_C(1) << WORD_BITS) - 1);
        if (!word) return 0;
        for (int shift = 0; shift < WORD_BITS; shift += 8) {
            uint8_t byte = (uint8_t)(word >> shift), byte_position = word_position + shift;
            uint64_t byte_positions = byte_position * UINT64_C(0x0101010101010101);
            *(Uint64 *)(positions + 1 + found_count) = byte_positions | set_bit_indices[byte];
            found_count += __builtin_popcount(byte);
        }
        if (found_count >= count) break;
    }
    reader->position += (uint8_t)(positions[count] - word_position) + 1;
    for (int i = 0; i < count; i++) {
        classes[i] = positions[i + 1] - positions[i] - 1;
        max_class = classes[i] > max_class ? classes[i] : max_class;
    }
    return max_class <= MAX_CLASS;
}

#ifdef HAS_AVX2_DISPATCH
/* Like read_fields, for a whole block. Eight fields of up to 31 bits always lie within one 32-byte load. */
__attribute__((target("avx2"))) static size_t read_fields_avx2(
    const uint8_t *data, size_t position, uint32_t *words, const int *lengths
) {
    for (int i = 0; i < BLOCK_SIZE; i += 8) {
        __m256i field_lengths = _mm256_loadu_si256((const __m256i *)(lengths + i));
        __m256i ends = _mm256_add_epi32(field_lengths, _mm256_slli_si256(field_lengths, 4));
        ends = _mm256_add_epi32(ends, _mm256_slli_si256(ends, 8));
        ends = _mm256_add_epi32(ends, _mm256_shuffle_epi32(_mm256_permute2x128_si256(ends, ends, 0x08), 0xFF));
        __m256i starts = _mm256_add_epi32(_mm256_sub_epi32(ends, field_lengths), _mm256_set1_epi32(position & 7));
        __m256i window = _mm256_loadu_si256((const __m256i *)(data + (position >> 3)));
        __m256i indices = _mm256_srli_epi32(starts, 5), shifts = _mm256_and_si256(starts, _mm256_set1_epi32(31));
        __m256i low = _mm256_permutevar8x32_epi32(window, indices);
        __m256i high = _mm256_permutevar8x32_epi32(window, _mm256_add_epi32(indices, _mm256_set1_epi32(1)));
        high = _mm256_sllv_epi32(high, _mm256_sub_epi32(_mm256_set1_epi32(32), shifts));
        _mm256_storeu_si256((__m256i *)(words + i), _mm256_or_si256(_mm256_srlv_epi32(low, shifts), high));
        position += (uint32_t)_mm256_extract_epi32(ends, 7);
    }
    return position;
}
#endif

/* Reads a field of `lengths[i]` bits into the low bits of `words[i]`. The higher bits are arbitrary. */
INLINE void read_fields(BitReader *reader, uint32_t *words, const int *lengths, int count) {
#ifdef HAS_AVX2_DISPATCH
    int is_in_bounds = reader->position / 8 + 4 * BLOCK_SIZE <= reader->last_offset;
    if (count == BLOCK_SIZE && is_in_bounds && __builtin_cpu_supports("avx2")) {
        reader->position = read_fields_avx2(reader->data, reader->position, words, lengths);
        return;
    }
#endif
    for (int i = 0; i < count; i++) words[i] = (uint32_t)peek_bits(reader), reader->position += lengths[i];
}

/* Adds the block's differences to `elements`, which hold the base. Returns 0 if the input is malformed. */
INLINE int decode_block(Readers *readers, uint32_t *elements, int count, Format format) {
    _Alignas(64) uint32_t residuals[BLOCK_SIZE], words[BLOCK_SIZE];
    _Alignas(64) int lengths[BLOCK_SIZE];
    int mode = (int)read_bits(&readers->modes, MODE_BITS);
    if (mode == UNCHANGED) return 1;
    prefetch_ahead(readers->residuals.data + readers->residuals.position / 8, (size_t)(count * format.width));
    int scale = (int)read_bits(&readers->scales, SCALE_BITS), is_sparse = mode == SPARSE;
    uint8_t classes[BLOCK_SIZE];
    if (!read_classes(&readers->classes, classes, count)) return 0;
    for (int i = 0; i < count; i++) {
        int excess = classes[i] - is_sparse, has_leading_one = excess > 0;
        int length = (predict_order(scale, elements[i], format) + excess - has_leading_one) & -(excess >= 0) & 31;
        lengths[i] = length;
        residuals[i] = (uint32_t)has_leading_one << length;
    }
    read_fields(&readers->residuals, words, lengths, count);
    for (int i = 0; i < count; i++) {
        uint32_t residual = residuals[i] | (words[i] & ((UINT32_C(1) << lengths[i]) - 1));
        elements[i] += residual >> 1 ^ -(residual & 1);
    }
    return 1;
}

INLINE Format get_format(ElementType type) {
    if (type == F32) return (Format){4, 23, 0xFF};
    if (type == BF16) return (Format){2, 7, 0xFF};
    if (type == F16) return (Format){2, 10, 0x1F};
    return (Format){type == F64 ? 4 : get_width(type), 0, 0};
}

INLINE int count_block_elements(size_t remaining_size, Format format) {
    return remaining_size < (size_t)BLOCK_SIZE * format.width ? (int)remaining_size / format.width : BLOCK_SIZE;
}

INLINE size_t count_delta_blocks(Bytes base, Format format) {
    return (base.size / format.width + BLOCK_SIZE - 1) / BLOCK_SIZE;
}

INLINE size_t get_residuals_offset(Bytes base, Format format) {
    return OFFSET_BYTES + MODE_BITS * count_delta_blocks(base, format) / 8 + 1;
}

/* Moves the stream that `writer` began at `start` to `target`. Returns the end of the moved stream. */
INLINE uint8_t *move_stream(uint8_t *target, const uint8_t *start, const BitWriter *writer) {
    size_t size = (size_t)(writer->next - start);
    memmove(target, start, size);
    target[size] = (uint8_t)writer->pending;
    return target + size + 1;
}

INLINE void add_squares(
    double *restrict squares, const uint8_t *data, const uint8_t *base, int size, ElementType type
) {
    for (int i = 0; i < size / get_width(type); i++) {
        double difference = load_float(data, i, type) - load_float(base, i, type);
        squares[i] += difference * difference;
    }
}

/* Returns the encoded size, or 0 if it is not below the size of `base`. The distance is 0 for integers. */
MULTIVERSION size_t encode_delta(
    uint8_t *output, const uint8_t *data, Bytes base, ElementType type, double *squared_distance
) {
    Format format = get_format(type);
    /* Each stream has its own region of `output` until its size is known. */
    uint8_t *residuals = output + get_residuals_offset(base, format);
    uint8_t *classes = output + base.size + DELTA_OUTPUT_MARGIN, *scales = classes + base.size + DELTA_OUTPUT_MARGIN;
    uint8_t *modes = scales + 2 * count_delta_blocks(base, format) + 8;
    Writers writers = {.modes = {modes}, .residuals = {residuals}, .scales = {scales}, .classes = {classes}};
    _Alignas(64) double squares[BLOCK_SIZE] = {0};
    size_t encoded_size = 0;
    for (size_t offset = 0; offset < base.size; offset += BLOCK_SIZE * format.width) {
        int count = count_block_elements(base.size - offset, format);
        if (type <= F16)
            DISPATCH_FLOAT(type, add_squares, squares, data + offset, base.data + offset, count * format.width);
        if (encoded_size >= base.size) continue;
        encode_elements(&writers, data + offset, base.data + offset, count, format);
        encoded_size = (size_t)(writers.residuals.next - output + 1) + (size_t)(writers.scales.next - scales + 1) +
                       (size_t)(writers.classes.next - classes + 1) + PADDING_BYTES;
    }
    *squared_distance = 0;
    for (int i = 0; i < BLOCK_SIZE; i++) *squared_distance += squares[i];
    if (encoded_size >= base.size) return 0;
    move_stream(output + OFFSET_BYTES, modes, &writers.modes);
    *writers.residuals.next = (uint8_t)writers.residuals.pending;
    *(Uint32 *)output = (uint32_t)(writers.residuals.next + 1 - output);
    uint8_t *end = move_stream(writers.residuals.next + 1, scales, &writers.scales);
    memset(move_stream(end, classes, &writers.classes), 0, PADDING_BYTES);
    return encoded_size;
}

/* Returns 0 if the input is malformed. */
INLINE int open_streams(Readers *readers, Bytes encoded, Bytes base, Format format) {
    size_t residuals_offset = get_residuals_offset(base, format), changed_count = 0;
    if (encoded.size <= residuals_offset + PADDING_BYTES) return 0;
    BitReader modes = {encoded.data, encoded.size - PADDING_BYTES, 8 * OFFSET_BYTES};
    *readers = (Readers){modes, modes, modes, modes, *(const Uint32 *)encoded.data};
    for (size_t i = 0; i < count_delta_blocks(base, format); i++)
        changed_count += read_bits(&modes, MODE_BITS) != UNCHANGED;
    readers->residuals.position = 8 * residuals_offset;
    readers->scales.position = 8 * readers->scales_offset;
    readers->classes.position = 8 * (readers->scales_offset + SCALE_BITS * changed_count / 8 + 1);
    return 1;
}

INLINE int is_fully_read(const Readers *readers) {
    return readers->residuals.position / 8 + 1 == readers->scales_offset &&
           readers->classes.position / 8 + 1 == readers->classes.last_offset;
}

/* Returns 0 if the input is malformed. */
MULTIVERSION int decode_delta(uint8_t *output, Bytes encoded, Bytes base, ElementType type) {
    Format format = get_format(type);
    _Alignas(64) uint32_t elements[BLOCK_SIZE];
    Readers readers;
    if (!open_streams(&readers, encoded, base, format)) return 0;
    for (size_t offset = 0; offset < base.size; offset += BLOCK_SIZE * format.width) {
        int count = count_block_elements(base.size - offset, format);
        load_elements(elements, base.data + offset, count, format.width);
        if (!decode_block(&readers, elements, count, format)) return 0;
        store_elements(output + offset, elements, count, format.width);
    }
    return is_fully_read(&readers);
}

/* The arithmetic of rules/mean.py and rules/clipped_mean.py. */
INLINE void add_weighted_values(
    double *restrict sums, const uint8_t *data, const uint8_t *base, int size, const Input *input, ElementType type
) {
    double sample_count = input->sample_count, scale = input->scale, limit = 0x1p1013 / sample_count;
    if (scale == NO_CLIPPING) {
        for (int i = 0; i < size / get_width(type); i++) sums[i] += sample_count * load_float(data, i, type);
        return;
    }
    for (int i = 0; i < size / get_width(type); i++) {
        double base_value = load_float(base, i, type);
        double value = (load_float(data, i, type) - base_value) * scale + base_value;
        sums[i] += sample_count * (type == F64 ? clamp_magnitude(value, limit) : value);
    }
}

/* Writes the weighted sums of floats, decoding block by block. Returns 0 if an input is malformed. */
MULTIVERSION int sum_deltas(double *sums, const Input *inputs, size_t input_count, Bytes base, ElementType type) {
    Format format = get_format(type);
    _Alignas(64) uint32_t elements[BLOCK_SIZE];
    _Alignas(64) uint8_t decoded[4 * BLOCK_SIZE];
    memset(sums, 0, base.size / get_width(type) * sizeof(double));
    for (const Input *input = inputs; input < inputs + input_count; input++) {
        int is_raw = input->encoded.size == base.size;
        Readers readers = {0};
        if (!is_raw && !open_streams(&readers, input->encoded, base, format)) return 0;
        for (size_t offset = 0; offset < base.size; offset += BLOCK_SIZE * format.width) {
            int count = count_block_elements(base.size - offset, format);
            if (!is_raw) {
                load_elements(elements, base.data + offset, count, format.width);
                if (!decode_block(&readers, elements, count, format)) return 0;
                store_elements(decoded, elements, count, format.width);
            }
            const uint8_t *values = is_raw ? input->encoded.data + offset : decoded;
            DISPATCH_FLOAT(type, add_weighted_values, sums + offset / get_width(type), values,
                           base.data + offset, count * format.width, input);
        }
        if (!is_raw && !is_fully_read(&readers)) return 0;
    }
    return 1;
}
