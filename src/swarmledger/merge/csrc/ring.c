/* The kernels of secure aggregation. ring/rotation.py and ring/lanes.py describe them, and give the same results. */
#include "hadamard.h"

enum { SUM_COUNT = 32 };
#define MAX_SCALED_DIFFERENCE 0x1p30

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

/* `values` is scratch memory for one float per element. `limit` is below 2^23. */
MULTIVERSION float encode_run(
    Int32 *codes, float *values, const uint8_t *data, Bytes base, ElementType type, double factor, const int8_t *signs,
    int limit
) {
    size_t count = base.size / get_width(type), size = get_window_size(count);
    int32_t limit_bits = BIT_CAST(float, int32_t, (float)limit);
    DISPATCH_FLOAT(type, scale_differences, values, data, base.data, (int)count, factor);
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

MULTIVERSION void undo_rotation(Float32 *values, size_t count, const int8_t *signs) {
    size_t size = get_window_size(count);
    for (size_t start = count - size;; start = 0) {
        apply_hadamard(values + start, size);
        multiply_signs(values + start, signs + start, size);
        if (!start) break;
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
