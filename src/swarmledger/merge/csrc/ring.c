/* The kernels of secure aggregation. ring/rotation.py and ring/lanes.py describe them, and give the same results. */
#include "hadamard.h"
#include "noise.h"

enum { SUM_COUNT = 32, TILE_SIZE = 1024 };
#define MAX_SCALED_DIFFERENCE 0x1p30
#define DITHER_UNIT ((1 - 0x1p-16) / 0x1p32)

INLINE double sum_squares(const uint8_t *data, const uint8_t *base, size_t count, ElementType type) {
    double sums[SUM_COUNT] = {0}, total = 0;
    for (; count >= SUM_COUNT; count -= SUM_COUNT) {
        prefetch_ahead(data, SUM_COUNT * get_width(type)), prefetch_ahead(base, SUM_COUNT * get_width(type));
        for (int i = 0; i < SUM_COUNT; i++) {
            double difference = load_float(data, i, type) - load_float(base, i, type);
            sums[i] += difference * difference;
        }
        data += SUM_COUNT * get_width(type), base += SUM_COUNT * get_width(type);
    }
    for (int i = 0; i < (int)count; i++) {
        double difference = load_float(data, i, type) - load_float(base, i, type);
        total += difference * difference;
    }
    for (int i = 0; i < SUM_COUNT; i++) total += sums[i];
    return total;
}

MULTIVERSION double measure_run(const uint8_t *data, Bytes base, ElementType type) {
    return DISPATCH_FLOAT(type, sum_squares, data, base.data, base.size / get_width(type));
}

/* Shifting the sign bit out leaves 0 exactly for a zero. */
#define FIND_CHANGED_ZERO(Bits, Unaligned)                                          \
    for (size_t i = 0; i < base.size / sizeof(Bits); i++)                           \
        is_found |= ((Bits)(((const Unaligned *)base.data)[i] << 1) == 0) &         \
                    ((Bits)(((const Unaligned *)data)[i] << 1) != 0)

MULTIVERSION int changes_zeros(const uint8_t *data, Bytes base, ElementType type) {
    int is_found = 0;
    if (type == F64) FIND_CHANGED_ZERO(uint64_t, Uint64);
    else if (type == F32) FIND_CHANGED_ZERO(uint32_t, Uint32);
    else FIND_CHANGED_ZERO(uint16_t, Uint16);
    return is_found;
}

/* Magnitudes order like their bit patterns, and a negative value's pattern is above that of -0.0. */
#define COMPARE_ROW(Bits, Unaligned)                                                                   \
    {                                                                                                  \
        Bits sign = (Bits)1 << (8 * sizeof(Bits) - 1);                                                 \
        Bits max_bits = 0, max_base_bits = 0, max_magnitude = 0, changes = 0;                          \
        for (size_t i = start; i < stop; i++) {                                                        \
            Bits bits = ((const Unaligned *)data)[i], base_bits = ((const Unaligned *)base.data)[i];   \
            Bits magnitude = bits & (sign - 1), base_magnitude = base_bits & (sign - 1);               \
            max_bits = bits > max_bits ? bits : max_bits;                                              \
            max_base_bits = base_bits > max_base_bits ? base_bits : max_base_bits;                     \
            max_magnitude = magnitude > max_magnitude ? magnitude : max_magnitude;                     \
            changes |= (bits ^ base_bits) & -(Bits)((Bits)(magnitude | base_magnitude) != 0);          \
        }                                                                                              \
        result.has_negative |= max_bits > sign, result.has_negative_base |= max_base_bits > sign;      \
        max_magnitude_bits = max_magnitude > max_magnitude_bits ? max_magnitude : max_magnitude_bits;  \
        *is_changed++ = changes != 0;                                                                  \
    }

MULTIVERSION RunComparison compare_rows(
    uint8_t *is_changed, const uint8_t *data, Bytes base, ElementType type, Rows rows
) {
    RunComparison result = {0};
    uint64_t max_magnitude_bits = 0;
    size_t count = base.size / get_width(type);
    for (size_t start = 0, stop = rows.size - rows.first_column; start < count; start = stop, stop += rows.size) {
        stop = stop < count ? stop : count;
        if (type == F64) COMPARE_ROW(uint64_t, Uint64)
        else if (type == F32) COMPARE_ROW(uint32_t, Uint32)
        else COMPARE_ROW(uint16_t, Uint16)
    }
    result.max_magnitude = load_float((const uint8_t *)&max_magnitude_bits, 0, type);
    return result;
}

void sum_samples(
    Float64 *sums, size_t sum_count, const uint8_t *data, const uint8_t *base, ElementType type, size_t stride, Bytes bins
) {
    memset(sums, 0, sum_count * sizeof(double));
    for (size_t i = 0, index = 0; i < bins.size; i++, index += stride)
        sums[bins.data[i] % sum_count] += load_float(data, index, type) - load_float(base, index, type);
}

INLINE void multiply_signs(Float32 *restrict values, const int8_t *signs, size_t size) {
    float norm = (float)sqrt(1.0 / (double)size);
    for (size_t i = 0; i < size; i++) values[i] *= signs[i] * norm;
}

INLINE void scale_differences(
    float *restrict values, const uint8_t *data, const uint8_t *base, int count, double factor, ElementType type
) {
    for (int i = 0; i < count; i++) {
        double difference = load_float(data, i, type) - load_float(base, i, type);
        if (type == F64) difference = clamp_magnitude(difference, MAX_DIFFERENCE);
        values[i] = (float)clamp_magnitude(difference * factor, MAX_SCALED_DIFFERENCE);
    }
}

INLINE float widen_16_bits(uint32_t bits, ElementType type) {
    return type == BF16 ? BIT_CAST(uint32_t, float, bits << 16) : widen_float16(bits);
}

/* Handles one tile of the noise. `type` is BF16 or F16. The gap between two of their values is exact in float32. */
INLINE void scale_dithered_differences(
    float *restrict values, const uint8_t *data, const uint8_t *base, const int32_t *noise, int count, double factor,
    ElementType type
) {
    float site_values[NOISE_TILE_WORD_COUNT], base_values[NOISE_TILE_WORD_COUNT], spacings[NOISE_TILE_WORD_COUNT];
    for (int i = 0; i < count; i++) {
        uint32_t bits = ((const Uint16 *)data)[i], magnitude = bits & 0x7FFF;
        site_values[i] = widen_16_bits(bits, type), base_values[i] = widen_16_bits(((const Uint16 *)base)[i], type);
        spacings[i] = widen_16_bits(magnitude, type) - widen_16_bits(magnitude - (magnitude != 0), type);
    }
    for (int i = 0; i < count; i++) {
        double difference = (double)site_values[i] - base_values[i] + noise[i] * DITHER_UNIT * spacings[i];
        values[i] = (float)clamp_magnitude(difference * factor, MAX_SCALED_DIFFERENCE);
    }
}

/* `noise_key` is NULL without dither. `values` is scratch memory for one float per element. `limit` is below 2^23. */
MULTIVERSION float encode_run(
    Int32 *codes, float *values, const uint8_t *data, Bytes base, ElementType type, double factor, const int8_t *signs,
    int limit, const uint8_t *noise_key
) {
    size_t count = base.size / get_width(type), size = get_window_size(count);
    int32_t limit_bits = BIT_CAST(float, int32_t, (float)limit);
    if (!noise_key) DISPATCH_FLOAT(type, scale_differences, values, data, base.data, (int)count, factor);
    for (size_t start = 0; noise_key && start < count; start += NOISE_TILE_WORD_COUNT) {
        int32_t noise[NOISE_TILE_WORD_COUNT];
        int tile_count = count - start < NOISE_TILE_WORD_COUNT ? (int)(count - start) : NOISE_TILE_WORD_COUNT;
        const uint8_t *tile = data + 2 * start, *base_tile = base.data + 2 * start;
        expand_noise(noise, (const Uint32 *)noise_key, (uint32_t)start, tile_count);
        if (type == BF16) scale_dithered_differences(values + start, tile, base_tile, noise, tile_count, factor, BF16);
        else scale_dithered_differences(values + start, tile, base_tile, noise, tile_count, factor, F16);
    }
    for (size_t start = 0;; start = count - size) {
        multiply_signs(values + start, signs + start, size);
        apply_hadamard(values + start, size);
        if (start == count - size) break;
    }
    /* Magnitudes order like their bit patterns, and an integer maximum is vectorized. */
    int32_t peak_bits = 0;
    for (size_t i = 0; i < count; i++) {
        int32_t bits = BIT_CAST(float, int32_t, values[i]) & INT32_MAX;
        peak_bits = bits > peak_bits ? bits : peak_bits;
        float magnitude = BIT_CAST(int32_t, float, bits < limit_bits ? bits : limit_bits);
        /* The sum's unit in the last place is 1, so its low bits are the magnitude, rounded with ties to even. */
        int32_t code = BIT_CAST(float, int32_t, magnitude + 0x1p23f) - BIT_CAST(float, int32_t, 0x1p23f);
        codes[i] = BIT_CAST(float, int32_t, values[i]) < 0 ? -code : code;
    }
    return BIT_CAST(int32_t, float, peak_bits);
}

INLINE uint32_t is_zero(const uint8_t *array, int index, ElementType type) {
    if (type == F64) return (((const Uint64 *)array)[index] << 1) == 0;
    return type == F32 ? (((const Uint32 *)array)[index] << 1) == 0 : (((const Uint16 *)array)[index] & 0x7FFF) == 0;
}

/* Handles at most TILE_SIZE elements. No loop has both bytes and doubles, which would need more vector registers. */
INLINE void scale_sums(
    Float64 *restrict differences, uint8_t *restrict is_unchanged, float *restrict values, const uint8_t *base,
    int count, Decoding decoding, ElementType type
) {
    uint32_t keeps_zeros = decoding.keeps_zeros, is_non_negative = decoding.is_non_negative;
    for (int i = 0; i < count; i++) {
        uint32_t is_kept = (keeps_zeros & is_zero(base, i, type)) | (is_unchanged[i] != 0);
        values[i] = BIT_CAST(uint32_t, float, BIT_CAST(float, uint32_t, values[i]) & (is_kept - 1));
    }
    for (int i = 0; i < count; i++) differences[i] = values[i] * decoding.factor;
    if (get_width(type) != 2 || !decoding.removes_dither) return;
    float base_values[TILE_SIZE];
    for (int i = 0; i < count; i++) base_values[i] = widen_16_bits(((const Uint16 *)base)[i], type);
    for (int i = 0; i < count; i++) {
        double value = clamp_magnitude(base_values[i] + differences[i], type == BF16 ? 0x1.FEp127 : 0x1.FFCp15);
        double rounded = copysign(round_to_16_bits(fabs(value), type), value);
        differences[i] = rounded - base_values[i], values[i] = (float)rounded;
    }
    for (int i = 0; i < count; i++)
        is_unchanged[i] |= (values[i] == base_values[i]) & ~(is_non_negative & (base_values[i] < 0));
}

/* `values` is scratch memory for one float per element. */
MULTIVERSION void decode_run(
    Float64 *differences, uint8_t *is_unchanged, float *values, const Int64 *sums, Bytes base, ElementType type,
    const int8_t *signs, Decoding decoding
) {
    size_t count = base.size / get_width(type), size = get_window_size(count);
    for (size_t i = 0; i < count; i++) values[i] = (float)sums[i];
    for (size_t start = count - size;; start = 0) {
        apply_hadamard(values + start, size);
        multiply_signs(values + start, signs + start, size);
        if (!start) break;
    }
    for (size_t i = 0; i < count; i += TILE_SIZE) {
        int tile_count = count - i < TILE_SIZE ? (int)(count - i) : TILE_SIZE;
        const uint8_t *base_tile = base.data + i * get_width(type);
        DISPATCH_FLOAT(type, scale_sums, differences + i, is_unchanged + i, values + i, base_tile, tile_count, decoding);
    }
}

INLINE void pack_lanes(uint8_t *payload, Bytes codes, Bytes wide_codes, int code_bits) {
    int field_count = LANE_BITS / code_bits;
    size_t packed_count = codes.size / (4 * field_count), wide_count = wide_codes.size / 8;
    Uint32 *restrict low = (Uint32 *)payload;
    Uint16 *restrict high = (Uint16 *)(low + packed_count + wide_count);
    for (size_t i = 0; i < packed_count; i++) {
        uint64_t lane = 0;
        for (int field = 0; field < field_count; field++)
            lane += (uint64_t)((const Int32 *)codes.data)[field * packed_count + i] << code_bits * field;
        low[i] = (uint32_t)lane, high[i] = (uint16_t)(lane >> 32);
    }
    for (size_t i = 0; i < wide_count; i++) {
        uint64_t lane = ((const Uint64 *)wide_codes.data)[i];
        low[packed_count + i] = (uint32_t)lane, high[packed_count + i] = (uint16_t)(lane >> 32);
    }
}

MULTIVERSION void pack_payload(uint8_t *payload, Bytes codes, Bytes wide_codes, int code_bits) {
    if (code_bits == NARROW_CODE_BITS) pack_lanes(payload, codes, wide_codes, NARROW_CODE_BITS);
    else pack_lanes(payload, codes, wide_codes, EXTENDED_CODE_BITS);
}

INLINE uint64_t extend_sign(uint64_t value, int bit_count) {
    uint64_t sign = (uint64_t)1 << (bit_count - 1);
    return ((value & (2 * sign - 1)) ^ sign) - sign;
}

INLINE void unpack_lanes(Uint64 *codes, Bytes payload, size_t packed_count, int code_bits) {
    int field_count = LANE_BITS / code_bits;
    size_t count = payload.size / LANE_BYTES;
    const Uint32 *low = (const Uint32 *)payload.data;
    const Uint16 *high = (const Uint16 *)(low + count);
#pragma GCC ivdep
    for (size_t i = 0; i < packed_count; i++) {
        uint64_t lane = (uint64_t)high[i] << 32 | low[i];
        for (int field = 0; field < field_count; field++) {
            uint64_t code = extend_sign(lane, code_bits);
            codes[field * packed_count + i] = code, lane = (lane - code) >> code_bits;
        }
    }
    for (size_t i = packed_count; i < count; i++)
        codes[(field_count - 1) * packed_count + i] = extend_sign((uint64_t)high[i] << 32 | low[i], LANE_BITS);
}

MULTIVERSION void unpack_payload(Uint64 *codes, Bytes payload, size_t packed_count, int code_bits) {
    if (code_bits == NARROW_CODE_BITS) unpack_lanes(codes, payload, packed_count, NARROW_CODE_BITS);
    else unpack_lanes(codes, payload, packed_count, EXTENDED_CODE_BITS);
}

/* Modulo 2^LANE_BITS. */
MULTIVERSION uint64_t sum_lanes(Bytes payload) {
    size_t count = payload.size / LANE_BYTES;
    const Uint32 *low = (const Uint32 *)payload.data;
    const Uint16 *high = (const Uint16 *)(low + count);
    uint64_t low_sum = 0;
    uint16_t high_sum = 0;
    for (size_t i = 0; i < count; i++) low_sum += low[i], high_sum += high[i];
    return (low_sum + ((uint64_t)high_sum << 32)) & (((uint64_t)1 << LANE_BITS) - 1);
}

MULTIVERSION void accumulate_payload(uint8_t *total, Bytes term, int sign) {
    size_t count = term.size / LANE_BYTES;
    Uint32 *low = (Uint32 *)total;
    Uint16 *high = (Uint16 *)(low + count);
    const Uint32 *term_low = (const Uint32 *)term.data;
    const Uint16 *term_high = (const Uint16 *)(term_low + count);
    if (sign > 0) {
#pragma GCC ivdep
        for (size_t i = 0; i < count; i++) {
            uint32_t addend = term_low[i], sum = low[i] + addend;
            high[i] += term_high[i] + (sum < addend), low[i] = sum;
        }
    } else {
#pragma GCC ivdep
        for (size_t i = 0; i < count; i++) {
            uint32_t minuend = low[i], subtrahend = term_low[i];
            high[i] -= term_high[i] + (minuend < subtrahend), low[i] = minuend - subtrahend;
        }
    }
}
