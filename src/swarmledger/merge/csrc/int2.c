/* The records of int2. Whole blocks have code of their own, in which `count` is a compile-time constant. */
#include "int2.h"

#include "hadamard.h"

enum { CODES_PER_WORD = 16, SIGN_WORD_COUNT = 16, ROTATION_COUNT = 2 };
enum { SMALL_LEVEL = 3, LARGE_LEVEL = 10 };
enum { SCALE_BYTES = 2, SCALE_SHIFT = 46, SCALE_BIAS = (1023 - 256) << 6, HAS_MASK = 0x8000 };
enum { MIN_RANGE_LENGTH = 16, MAX_RANGE_COUNT = INT2_BLOCK_SIZE / MIN_RANGE_LENGTH + 1, KEEPS_ZEROS = 0x80 };
_Static_assert(SCALE_BYTES + INT2_BLOCK_SIZE / 4 + 1 + 2 * MAX_RANGE_COUNT <= INT2_MAX_RECORD_SIZE, "record size");
#define SQUARED_THRESHOLD 0.9635f

INLINE int count_code_words(int count) { return (count + CODES_PER_WORD - 1) / CODES_PER_WORD; }

INLINE void hash_sign_words(uint32_t *words, Int2Block block) {
#pragma GCC unroll 1
    for (int i = 0; i < SIGN_WORD_COUNT; i++) words[i] = hash_position(block.position + i, block.seed);
}

/* Multiplies the `size` values from `start` by their signs for the rotation `pass`, divided by sqrt(`size`). */
INLINE void multiply_hashed_signs(float *restrict values, const uint32_t *sign_words, int pass, int start, int size) {
    uint32_t norm_bits = BIT_CAST(float, uint32_t, (float)sqrt(1.0 / size));
    if (size == INT2_BLOCK_SIZE) {
        for (int row = 0; row < INT2_BLOCK_SIZE / SIGN_WORD_COUNT; row++)
#pragma GCC unroll 1
            for (int i = 0; i < SIGN_WORD_COUNT; i++) {
                uint32_t sign = sign_words[i] << (31 - 16 * pass - row) & 0x80000000u;
                values[row * SIGN_WORD_COUNT + i] *= BIT_CAST(uint32_t, float, norm_bits | sign);
            }
        return;
    }
    for (int i = start; i < start + size; i++) {
        uint32_t sign = sign_words[i % SIGN_WORD_COUNT] >> (16 * pass + i / SIGN_WORD_COUNT) << 31;
        values[i] *= BIT_CAST(uint32_t, float, norm_bits | sign);
    }
}

INLINE void rotate_block(float *restrict values, Int2Block block, int is_inverse) {
    _Alignas(64) uint32_t sign_words[SIGN_WORD_COUNT];
    hash_sign_words(sign_words, block);
    int size = (int)get_window_size(block.count), window_count = size < block.count ? 2 : 1;
    for (int step = 0; step < ROTATION_COUNT * window_count; step++) {
        int forward_step = is_inverse ? ROTATION_COUNT * window_count - 1 - step : step;
        int pass = forward_step / window_count, start = forward_step % window_count * (block.count - size);
        if (!is_inverse) multiply_hashed_signs(values, sign_words, pass, start, size);
        apply_hadamard(values + start, size);
        if (is_inverse) multiply_hashed_signs(values, sign_words, pass, start, size);
    }
}

/* Sums INT2_BLOCK_SIZE terms by adding the upper half to the lower half, repeatedly, which fixes the rounding. */
INLINE float fold_terms(float *terms) {
    Vector *vectors = (Vector *)terms;
#pragma GCC unroll 8
    for (int count = INT2_BLOCK_SIZE / VECTOR_SIZE / 2; count; count /= 2)
        for (int i = 0; i < count; i++) vectors[i] += vectors[i + count];
    Vector v = vectors[0];
    return ((v[0] + v[4]) + (v[2] + v[6])) + ((v[1] + v[5]) + (v[3] + v[7]));
}

/* Rotates and rounds the values, and writes their code words. Returns their scale. */
INLINE double encode_values(uint8_t *restrict output, const double *differences, double factor, Int2Block block) {
    _Alignas(64) float values[INT2_BLOCK_SIZE], terms[INT2_BLOCK_SIZE];
    _Alignas(64) uint32_t codes[INT2_BLOCK_SIZE], words[INT2_BLOCK_SIZE / CODES_PER_WORD] = {0};
    int word_count = count_code_words(block.count);
    for (int i = 0; i < block.count; i++) values[i] = (float)(differences[i] * factor);
    for (int i = block.count; i < INT2_BLOCK_SIZE; i++) values[i] = 0;
    rotate_block(values, block, 0);
    for (int i = 0; i < INT2_BLOCK_SIZE; i++) terms[i] = values[i] * values[i];
    float energy = fold_terms(terms), threshold = energy * SQUARED_THRESHOLD / (float)block.count;
    for (int i = 0; i < INT2_BLOCK_SIZE; i++) {
        int is_large = values[i] * values[i] > threshold;
        terms[i] = fabsf(values[i]) * (is_large ? (float)LARGE_LEVEL : (float)SMALL_LEVEL);
        codes[i] = (uint32_t)is_large | (values[i] < 0 ? 2 : 0);
    }
    for (int field = 0; field < CODES_PER_WORD; field++)
#pragma GCC unroll 1
        for (int i = 0; i < word_count; i++) words[i] |= codes[field * word_count + i] << 2 * field;
    memcpy(output, words, 4 * (size_t)word_count);
    return (double)energy / (double)fold_terms(terms);
}

#ifdef HAS_AVX2_DISPATCH
#include "int2_avx2.h"
#endif

INLINE void decode_values(double *restrict differences, const uint8_t *input, double scale, Int2Block block) {
#ifdef HAS_AVX2_DISPATCH
    if (block.count == INT2_BLOCK_SIZE && __builtin_cpu_supports("avx2"))
        return decode_values_avx2(differences, input, scale, block);
#endif
    _Alignas(64) float values[INT2_BLOCK_SIZE];
    const Uint32 *words = (const Uint32 *)input;
    int word_count = count_code_words(block.count);
    for (int field = 0; field < CODES_PER_WORD; field++)
#pragma GCC unroll 1
        for (int i = 0; i < word_count; i++) {
            float level = words[i] & 1u << 2 * field ? (float)LARGE_LEVEL : (float)SMALL_LEVEL;
            uint32_t sign = words[i] << (30 - 2 * field) & 0x80000000u;
            values[field * word_count + i] = BIT_CAST(uint32_t, float, BIT_CAST(float, uint32_t, level) | sign);
        }
    rotate_block(values, block, 1);
    for (int i = 0; i < block.count; i++) differences[i] = values[i] * scale;
}

/* Tests define NO_AVX512 to check the version for AVX2. */
#if defined(HAS_AVX2_DISPATCH) && !defined(NO_AVX512)
#include "int2_avx512.h"
#define USES_AVX512(block) ((block).count == INT2_BLOCK_SIZE && __builtin_cpu_supports("avx512f"))
#define DISPATCH_AVX512(function, block, ...) \
    (USES_AVX512(block) ? function##_avx512(__VA_ARGS__, block) : function(__VA_ARGS__, block))
#else
#define DISPATCH_AVX512(function, block, ...) function(__VA_ARGS__, block)
#endif

/* Compares the bits in the elements' own width, which is several times faster than widening them. */
INLINE int has_zero(const uint8_t *base, int count, ElementType type) {
    uint16_t short_minimum = UINT16_MAX;
    uint32_t minimum = UINT32_MAX;
    for (int i = 0; i < count && type == F32; i++) {
        uint32_t bits = ((const Uint32 *)base)[i] << 1;
        minimum = bits < minimum ? bits : minimum;
    }
    for (int i = 0; i < count && (type == BF16 || type == F16); i++) {
        uint16_t bits = (uint16_t)(((const Uint16 *)base)[i] << 1);
        short_minimum = bits < short_minimum ? bits : short_minimum;
    }
    return type == F64 || !minimum || !short_minimum;
}

/* The high half of a difference's magnitude, which is 0 only for 0. A vector holds twice as many as differences. */
INLINE uint32_t get_magnitude_key(double difference) {
    uint64_t bits = BIT_CAST(double, uint64_t, difference);
    return ((uint32_t)(bits >> 32) & INT32_MAX) | ((uint32_t)bits != 0);
}

/* Returns whether the base has zeros, and none of them changes. */
INLINE int are_zeros_kept(const uint32_t *keys, const uint8_t *base, int count, ElementType type) {
    if (!has_zero(base, count, type)) return 0;
    int zero_count = 0, kept_count = 0;
    for (int i = 0; i < count; i++) {
        int is_zero = load_float(base, i, type) == 0;
        zero_count += is_zero, kept_count += is_zero & (keys[i] == 0);
    }
    return zero_count && kept_count == zero_count;
}

INLINE int has_nonzero(const uint8_t *base, int start, int stop, ElementType type) {
    while (start < stop && load_float(base, start, type) == 0) start++;
    return start < stop;
}

/* Writes the ranges of unchanged elements, and returns their number. The flags are padded with MIN_RANGE_LENGTH
 * unchanged elements, so a range at either end of the block has no minimum length. Each range contains a whole word
 * of flags, which avoids an unpredictable branch for each element. */
INLINE int write_ranges(uint8_t *restrict bounds, const uint32_t *keys, int keeps_zeros, Int2Block block) {
    enum { FLAGS_PER_WORD = 8, FIRST_INDEX = FLAGS_PER_WORD + MIN_RANGE_LENGTH };
    uint64_t words[(INT2_BLOCK_SIZE + 2 * FIRST_INDEX) / FLAGS_PER_WORD];
    uint8_t *is_changed = (uint8_t *)words + FIRST_INDEX;
    memset(words, 1, sizeof(words));
    memset(is_changed - MIN_RANGE_LENGTH, 0, (size_t)block.count + 2 * MIN_RANGE_LENGTH);
    for (int i = 0; i < block.count; i++) is_changed[i] = keys[i] != 0;
    int range_count = 0;
    for (int index = 1; index < (int)(sizeof(words) / sizeof(*words)); index++) {
        if (words[index]) continue;
        int start = FLAGS_PER_WORD * index - __builtin_clzll(words[index - 1]) / 8 - FIRST_INDEX;
        while (!words[index]) index++;
        int stop = FLAGS_PER_WORD * index + __builtin_ctzll(words[index]) / 8 - FIRST_INDEX;
        if (stop - start < MIN_RANGE_LENGTH) continue;
        start = start > 0 ? start : 0;
        stop = stop < block.count ? stop : block.count;
        if (start >= stop || (keeps_zeros && !has_nonzero(block.base, start, stop, block.type))) continue;
        bounds[2 * range_count] = (uint8_t)start;
        bounds[2 * range_count + 1] = (uint8_t)(stop - 1);
        range_count++;
    }
    return range_count;
}

/* Returns the mask's size, or 0 if it selects no element. */
INLINE size_t write_mask(uint8_t *restrict mask, const uint32_t *keys, Int2Block block) {
    int keeps_zeros = DISPATCH_FLOAT(block.type, are_zeros_kept, keys, block.base, block.count);
    int range_count = write_ranges(mask + 1, keys, keeps_zeros, block);
    mask[0] = (uint8_t)(range_count | (keeps_zeros ? KEEPS_ZEROS : 0));
    return mask[0] ? 1 + 2 * (size_t)range_count : 0;
}

INLINE size_t write_record(uint8_t *restrict record, double *restrict differences, Int2Block block) {
    _Alignas(64) uint32_t keys[INT2_BLOCK_SIZE];
    uint32_t max_key = 0, min_key = UINT32_MAX;
    for (int i = 0; i < block.count; i++) {
        keys[i] = get_magnitude_key(differences[i]);
        max_key = keys[i] > max_key ? keys[i] : max_key;
        min_key = keys[i] < min_key ? keys[i] : min_key;
    }
    if (max_key < get_magnitude_key(1 / MAX_DIFFERENCE)) return 0;
    if (max_key > get_magnitude_key(MAX_DIFFERENCE)) {
        max_key = get_magnitude_key(MAX_DIFFERENCE);
        for (int i = 0; i < block.count; i++) differences[i] = clamp_magnitude(differences[i], MAX_DIFFERENCE);
    }
    double unit = BIT_CAST(uint64_t, double, (uint64_t)(max_key >> 20) << 52);
    double scale = unit * DISPATCH_AVX512(encode_values, block, record + SCALE_BYTES, differences, 1 / unit);
    size_t size = SCALE_BYTES + 4 * (size_t)count_code_words(block.count);
    size_t mask_size = min_key ? 0 : write_mask(record + size, keys, block);
    uint64_t scale_bits = (BIT_CAST(double, uint64_t, scale) + (UINT64_C(1) << (SCALE_SHIFT - 1))) >> SCALE_SHIFT;
    *(Uint16 *)record = (uint16_t)((scale_bits - SCALE_BIAS) | (mask_size ? HAS_MASK : 0));
    return size + mask_size;
}

INLINE void clear_at_zeros(double *restrict differences, const uint8_t *base, int count, ElementType type) {
    for (int i = 0; i < count; i++) differences[i] = load_float(base, i, type) == 0 ? 0 : differences[i];
}

/* Clears the differences that the mask at `*offset` selects, and advances `*offset`. Returns 0 if it is malformed. */
INLINE int apply_mask(double *restrict differences, Bytes encoded, size_t *offset, Int2Block block) {
    if (*offset >= encoded.size) return 0;
    const uint8_t *mask = encoded.data + *offset;
    int range_count = mask[0] & ~KEEPS_ZEROS;
    *offset += 1 + 2 * (size_t)range_count;
    if (*offset > encoded.size) return 0;
    if (mask[0] & KEEPS_ZEROS) DISPATCH_FLOAT(block.type, clear_at_zeros, differences, block.base, block.count);
    for (const uint8_t *range = mask + 1; range < mask + 1 + 2 * range_count; range += 2) {
        if (range[0] > range[1] || range[1] >= block.count) return 0;
        memset(differences + range[0], 0, sizeof(double) * (size_t)(range[1] - range[0] + 1));
    }
    return 1;
}

INLINE int read_record(double *restrict differences, Bytes encoded, size_t *offset, Int2Block block) {
    const uint8_t *record = encoded.data + *offset;
    size_t size = SCALE_BYTES + 4 * (size_t)count_code_words(block.count);
    prefetch_ahead(record, size);
    if ((*offset += size) > encoded.size) return 0;
    uint16_t scale_bits = *(const Uint16 *)record;
    double scale = BIT_CAST(uint64_t, double, (uint64_t)((scale_bits & ~HAS_MASK) + SCALE_BIAS) << SCALE_SHIFT);
    DISPATCH_AVX512(decode_values, block, differences, record + SCALE_BYTES, scale);
    return !(scale_bits & HAS_MASK) || apply_mask(differences, encoded, offset, block);
}

INLINE Int2Block describe_whole_block(const Int2Block *block) {
    return (Int2Block){block->base, block->type, INT2_BLOCK_SIZE, block->position, block->seed};
}

/* A tensor has at most two partial blocks, so one version serves all CPUs. */
static __attribute__((noinline)) size_t write_partial_record(uint8_t *record, double *differences, Int2Block block) {
    return write_record(record, differences, block);
}

static __attribute__((noinline)) int read_partial_record(
    double *differences, Bytes encoded, size_t *offset, Int2Block block
) {
    return read_record(differences, encoded, offset, block);
}

MULTIVERSION size_t write_int2_record(uint8_t *restrict record, double *restrict differences, const Int2Block *block) {
    if (block->count < INT2_BLOCK_SIZE) return write_partial_record(record, differences, *block);
    return write_record(record, differences, describe_whole_block(block));
}

MULTIVERSION int read_int2_record(double *restrict differences, Bytes encoded, size_t *offset, const Int2Block *block) {
    if (block->count < INT2_BLOCK_SIZE) return read_partial_record(differences, encoded, offset, *block);
    return read_record(differences, encoded, offset, describe_whole_block(block));
}
