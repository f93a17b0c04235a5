/* Declarations and float conversions shared by the kernels.
 *
 * Merged values must be the same on every CPU, so the build sets -ffp-contract=off: no operation is fused. Only the
 * sums of squares may be reordered. No kernel calls Python or reads out of bounds, whatever its encoded input.
 */
#pragma once

#include <math.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "the kernels need a little-endian processor"
#endif
#if defined(__FAST_MATH__) || __FLT_EVAL_METHOD__ == 2
#error "the kernels need IEEE 754 float64 arithmetic"
#endif

/* The best version for the CPU is selected at run time. Tests define NO_DISPATCH to check the others. */
#if defined(__x86_64__) && !defined(NO_DISPATCH)
#define HAS_AVX2_DISPATCH
#endif
#if defined(HAS_AVX2_DISPATCH) && defined(__GLIBC__) && !defined(__clang__) && __GNUC__ >= 12 && !defined(NO_AVX512)
#define MULTIVERSION __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#elif defined(HAS_AVX2_DISPATCH) && defined(__GLIBC__) && !defined(__clang__)
#define MULTIVERSION __attribute__((target_clones("avx2", "default")))
#else
#define MULTIVERSION
#endif
#define INLINE static inline __attribute__((always_inline))

/* The order of KERNEL_TYPES in native.py. */
typedef enum { F64, F32, BF16, F16, I32, I16, I8, TYPE_COUNT } ElementType;

typedef struct {
    const uint8_t *data;
    size_t size;
} Bytes;

/* One update's encoded chunk. `scale` is its clipping factor, or NO_CLIPPING. */
typedef struct {
    Bytes encoded;
    double sample_count, scale;
    int code_bits; /* of a narrow update's codes, or 0 for those of the Quantization */
} Input;
#define NO_CLIPPING (-1.0)

/* The part of one quantized tensor in a chunk. `position` is the first element's data offset / element width. */
typedef struct {
    int64_t type, offset, count, position;
} Run;

typedef struct {
    const Run *runs;
    size_t run_count;
    int code_bits; /* 8, 4 or 2 */
} Quantization;

enum { MAX_INPUT_COUNT = 2048 };
enum { DELTA_OUTPUT_MARGIN = 4096 };

/* encode_delta needs two regions for the streams of elements, and one for 11 bits per block. */
INLINE size_t get_delta_capacity(size_t size) { return 2 * (size + DELTA_OUTPUT_MARGIN) + size / 64 + 64; }

size_t encode_delta(uint8_t *output, const uint8_t *data, Bytes base, ElementType type, double *squared_distance);
int decode_delta(uint8_t *output, Bytes encoded, Bytes base, ElementType type);
int sum_deltas(double *sums, const Input *inputs, size_t input_count, Bytes base, ElementType type);

size_t get_quantized_capacity(Quantization quantization);
size_t quantize(
    uint8_t *output, Quantization quantization, const uint8_t *data, int is_difference, const uint8_t *base,
    double limit, uint64_t seed, double *squared_distance
);
int sum_codes(double *sums, Quantization quantization, const Input *inputs, size_t input_count, const uint8_t *base);
int apply_codes(uint8_t *output, Quantization quantization, Bytes encoded, const uint8_t *base);

/* A bitmap in memory is followed by this many bytes of its own, so that every word of it can be loaded and stored. */
enum { BITMAP_PADDING_BYTES = 8 };

INLINE size_t get_bitmap_capacity(size_t size) { return size + 4 * BITMAP_PADDING_BYTES; }

size_t encode_bitmap(uint8_t *restrict output, Bytes bitmap);
int decode_bitmap(uint8_t *restrict bitmap, size_t size, Bytes encoded);

/* The size of the `output` or `work_space` of the next three functions. */
size_t get_flags_capacity(Quantization quantization);
size_t encode_flags(uint8_t *output, Quantization quantization, const uint8_t *chunk, const uint8_t *base);
int intersect_flags(
    uint8_t *output, size_t *size, int *has_flags, Quantization quantization, const Input *inputs, size_t input_count,
    const uint8_t *base
);
int apply_flags(uint8_t *chunk, uint8_t *work_space, Quantization quantization, Bytes encoded, const uint8_t *base);

int average_sums(uint8_t *output, const Input *inputs, size_t input_count, size_t count, double divisor, double limit);
void round_means(uint8_t *output, const Input *inputs, size_t input_count, double divisor, Bytes base, ElementType type);

/* Buffers from Python have any alignment. */
typedef double Float64 __attribute__((aligned(1), may_alias));
typedef float Float32 __attribute__((aligned(1), may_alias));
typedef uint64_t Uint64 __attribute__((aligned(1), may_alias));
typedef int64_t Int64 __attribute__((aligned(1), may_alias));
typedef uint32_t Uint32 __attribute__((aligned(1), may_alias));
typedef int32_t Int32 __attribute__((aligned(1), may_alias));
typedef uint16_t Uint16 __attribute__((aligned(1), may_alias));

enum { LANE_BYTES = 6, LANE_BITS = 8 * LANE_BYTES, NARROW_CODE_BITS = 16, EXTENDED_CODE_BITS = 24 };
enum { NOISE_KEY_BYTES = 16 };

/* The part of a matrix in a chunk. It starts at the byte `offset`, and at `first_column` of a row. */
typedef struct {
    int64_t type, offset, count, row_size, first_column;
} MatrixRun;

INLINE size_t count_rows(MatrixRun run) { return (run.first_column + run.count - 1) / run.row_size + 1; }

/* ring/payloads.py describes the fields. `lane_count` is that of the payload, or 0 if there is none. */
typedef struct {
    const uint8_t *chunk, *base, *digests, *flag_key;
    const MatrixRun *runs;
    const Float64 *factors;
    const int8_t *signs;
    size_t run_count, lane_count;
    int code_bits, has_row_flags, is_clipped, limits_dither;
} PayloadEncoding;

/* `flag_count` has the lanes at the end of a payload: the row flags, the runs' flags and the last lane. */
typedef struct {
    size_t code_count, row_count, max_run_count, packed_count, flag_count, scratch_size;
} PayloadCounts;

/* ring/decoding.py describes the fields. `encoding` has no `chunk`, `digests` and `flag_key`. */
typedef struct {
    PayloadEncoding encoding;
    const Bytes *group_sums;
    size_t group_count;
    Quantization quantization;
    unsigned long long seed;
    int update_count, removes_dither;
} PayloadDecoding;

double measure_run(const uint8_t *data, Bytes base, ElementType type);
int count_close_zeros(Bytes data, ElementType type);
PayloadCounts count_payload_items(const PayloadEncoding *encoding);
void encode_payload(uint8_t *payload, Float64 *figures, uint8_t *scratch, const PayloadEncoding *encoding);
size_t get_decoding_scratch_size(PayloadCounts counts);
size_t decode_payload(
    uint8_t *codes, Int64 *wide_sums, Float64 *differences, uint8_t *is_unchanged, uint8_t *scratch,
    const PayloadDecoding *decoding
);
void sum_samples(
    Float64 *sums, size_t sum_count, const uint8_t *data, const uint8_t *base, ElementType type, size_t stride, Bytes bins
);
uint64_t sum_lanes(Bytes payload);
void accumulate_payload(uint8_t *total, Bytes term, int sign);

#define BIT_CAST(From, To, value) (((union { From from; To to; }){.from = (value)}).to)

INLINE int get_width(ElementType type) { return type == F64 ? 8 : type == F32 || type == I32 ? 4 : type == I8 ? 1 : 2; }

/* Requests the bytes that follow a block by PREFETCH_DISTANCE: the hardware prefetcher stops at page boundaries. */
INLINE void prefetch_ahead(const void *block, size_t size) {
    enum { PREFETCH_DISTANCE = 2048, CACHE_LINE_BYTES = 64 };
    for (size_t offset = 0; offset < size; offset += CACHE_LINE_BYTES)
        __builtin_prefetch((const void *)((uintptr_t)block + offset + PREFETCH_DISTANCE));
}

INLINE double clamp_magnitude(double value, double limit) {
    value = value < limit ? value : limit;
    return value > -limit ? value : -limit;
}

/* Returns 32 pseudorandom bits. */
INLINE uint32_t hash_position(uint32_t position, uint64_t seed) {
    uint32_t bits = position + (uint32_t)seed;
    bits = (bits ^ bits >> 16) * 0x85EBCA6Bu + (uint32_t)(seed >> 32);
    bits = (bits ^ bits >> 13) * 0xC2B2AE35u;
    return bits ^ bits >> 16;
}

INLINE float widen_float16(uint32_t bits) {
    uint32_t magnitude = bits & 0x7FFF, rebias = magnitude >= 0x7C00 ? 224u << 23 : 112u << 23;
    uint32_t subnormal = BIT_CAST(float, uint32_t, (float)(int32_t)magnitude * 0x1p-24f);
    return BIT_CAST(uint32_t, float, (magnitude < 0x400 ? subnormal : (magnitude << 13) + rebias) | bits >> 15 << 31);
}

/* `type` must be a float type, and a compile-time constant for the caller's loop to be vectorized. */
INLINE double load_float(const uint8_t *array, int index, ElementType type) {
    if (type == F64) return ((const Float64 *)array)[index];
    if (type == F32) return ((const Float32 *)array)[index];
    uint32_t bits = ((const Uint16 *)array)[index];
    return type == BF16 ? BIT_CAST(uint32_t, float, bits << 16) : widen_float16(bits);
}

/* Rounds once, to nearest with ties to even. `magnitude` must be within the finite range of `type`, BF16 or F16. */
INLINE double round_to_16_bits(double magnitude, ElementType type) {
    /* Adding a power of two whose unit in the last place is the target's spacing discards exactly the lower bits. */
    double min_normal = type == BF16 ? 0x1p-126 : 0x1p-14;
    uint64_t exponent = BIT_CAST(double, uint64_t, magnitude < min_normal ? min_normal : magnitude) >> 52;
    double addend = BIT_CAST(uint64_t, double, (exponent + 52 - (type == BF16 ? 7 : 10)) << 52);
    return magnitude + addend - addend;
}

INLINE uint16_t narrow_to_16_bits(double value, ElementType type) {
    double rounded = round_to_16_bits(fabs(value), type);
    uint32_t bits = BIT_CAST(float, uint32_t, (float)copysign(type == BF16 ? rounded : rounded * 0x1p-112, value));
    return (uint16_t)(type == BF16 ? bits >> 16 : (bits >> 13 & 0x7FFF) | (bits >> 16 & 0x8000));
}

/* Calls `function` with its last argument, a float type, as a compile-time constant. */
#define DISPATCH_FLOAT(type, function, ...)          \
    ((type) == F32    ? function(__VA_ARGS__, F32)  \
     : (type) == BF16 ? function(__VA_ARGS__, BF16) \
     : (type) == F16  ? function(__VA_ARGS__, F16)  \
                      : function(__VA_ARGS__, F64))
