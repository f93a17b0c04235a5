/* A site's kernels of secure aggregation, and the sums. ring/payloads.py, rotation.py and lanes.py give the same results. */
#include "noise.h"
#include "ring.h"

enum { SUM_COUNT = 32 };
#define MAX_SCALED_DIFFERENCE 0x1p30
#define MAX_SCALED_NORM (MAX_SCALED_DIFFERENCE / 2)
#define MAX_RELATIVE_DITHER 0x1p-8
#define MAX_SPACING_RATIO 4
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

MULTIVERSION static int changes_zeros(const uint8_t *data, Bytes base, ElementType type) {
    int is_found = 0;
    if (type == F64) FIND_CHANGED_ZERO(uint64_t, Uint64);
    else if (type == F32) FIND_CHANGED_ZERO(uint32_t, Uint32);
    else FIND_CHANGED_ZERO(uint16_t, Uint16);
    return is_found;
}

#define COUNT_CLOSE_ZEROS(Bits, Unaligned)                                                                    \
    for (size_t start = 0, size = data.size / sizeof(Bits); start < size; start += TILE_SIZE) {               \
        const Unaligned *tile = (const Unaligned *)data.data + start;                                         \
        Bits zero_count = 0;                                                                                  \
        CALL_FOR_TILE(start, size, for (int i = 0; i < count; i++) zero_count += (Bits)(tile[i] << 1) == 0)   \
        max_count = previous_count + (int)zero_count > max_count ? previous_count + (int)zero_count : max_count; \
        previous_count = (int)zero_count;                                                                     \
    }

/* Returns the most zeros in two adjacent tiles. No block of TILE_SIZE elements has more, whatever its alignment. */
MULTIVERSION int count_close_zeros(Bytes data, ElementType type) {
    int max_count = 0, previous_count = 0;
    if (type == F64) COUNT_CLOSE_ZEROS(uint64_t, Uint64)
    else if (type == F32) COUNT_CLOSE_ZEROS(uint32_t, Uint32)
    else COUNT_CLOSE_ZEROS(uint16_t, Uint16)
    return max_count;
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

typedef struct {
    int has_negative, has_negative_base;
    double max_magnitude;
} RunComparison;

MULTIVERSION static RunComparison compare_rows(uint8_t *is_changed, const uint8_t *data, Bytes base, MatrixRun run) {
    RunComparison result = {0};
    ElementType type = (ElementType)run.type;
    uint64_t max_magnitude_bits = 0;
    size_t count = base.size / get_width(type);
    for (size_t start = 0, stop = run.row_size - run.first_column; start < count; start = stop, stop += run.row_size) {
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
    uint8_t bin_indices[256];
    for (size_t bin = 0, index = 0; bin < 256; bin++, index = index + 1 < sum_count ? index + 1 : 0) bin_indices[bin] = index;
    memset(sums, 0, sum_count * sizeof(double));
    for (size_t i = 0, index = 0; i < bins.size; i++, index += stride)
        sums[bin_indices[bins.data[i]]] += load_float(data, index, type) - load_float(base, index, type);
}

INLINE void scale_differences(
    Float32 *restrict values, const uint8_t *data, const uint8_t *base, int count, double factor, ElementType type
) {
    for (int i = 0; i < count; i++) {
        double difference = load_float(data, i, type) - load_float(base, i, type);
        if (type == F64) difference = clamp_magnitude(difference, MAX_DIFFERENCE);
        values[i] = (float)clamp_magnitude(difference * factor, MAX_SCALED_DIFFERENCE);
    }
}

/* `key` is NULL without dither. An element whose spacing exceeds `max_spacing` gets none. */
typedef struct {
    const uint8_t *key;
    float max_spacing;
} Dither;

/* `type` is BF16 or F16. Magnitudes order like their bit patterns, and an integer maximum is vectorized. */
INLINE float find_max_change(const uint8_t *data, Bytes base, ElementType type) {
    int32_t max_bits = 0;
    for (size_t i = 0; i < base.size / 2; i++) {
        float change = widen_16_bits(((const Uint16 *)data)[i], type) - widen_16_bits(((const Uint16 *)base.data)[i], type);
        int32_t bits = BIT_CAST(float, int32_t, change) & INT32_MAX;
        max_bits = bits > max_bits ? bits : max_bits;
    }
    return BIT_CAST(int32_t, float, max_bits);
}

MULTIVERSION static float compute_max_spacing(const uint8_t *data, Bytes base, ElementType type) {
    return MAX_SPACING_RATIO * (type == BF16 ? find_max_change(data, base, BF16) : find_max_change(data, base, F16));
}

/* Handles at most TILE_SIZE elements. `type` is BF16 or F16. The gap between two of their values is exact in float32.
 *
 * Only the second loop has doubles, of which a vector holds half as many.
 */
INLINE void scale_dithered_differences(
    Float32 *restrict values, const uint8_t *data, const uint8_t *base, const int32_t *noise, int count, double factor,
    float max_spacing, ElementType type
) {
    _Alignas(64) float site_values[TILE_SIZE], base_values[TILE_SIZE], spacings[TILE_SIZE];
    for (int i = 0; i < count; i++) {
        uint32_t bits = ((const Uint16 *)data)[i], magnitude = bits & 0x7FFF;
        site_values[i] = widen_16_bits(bits, type), base_values[i] = widen_16_bits(((const Uint16 *)base)[i], type);
        float spacing = widen_16_bits(magnitude, type) - widen_16_bits(magnitude - (magnitude != 0), type);
        int32_t spacing_bits = BIT_CAST(float, int32_t, spacing);
        spacings[i] = BIT_CAST(int32_t, float, spacing_bits & -(spacing_bits <= BIT_CAST(float, int32_t, max_spacing)));
    }
    for (int i = 0; i < count; i++)
        values[i] = (float)(((double)site_values[i] - base_values[i] + noise[i] * DITHER_UNIT * spacings[i]) * factor);
    /* The limit is a float, so limiting after the rounding gives the same bits. */
    int32_t limit_bits = BIT_CAST(float, int32_t, (float)MAX_SCALED_DIFFERENCE);
    for (int i = 0; i < count; i++) {
        int32_t bits = ((Int32 *)values)[i], magnitude = bits & INT32_MAX;
        ((Int32 *)values)[i] = (bits & INT32_MIN) | (magnitude < limit_bits ? magnitude : limit_bits);
    }
}

INLINE void dither_run(Float32 *values, const uint8_t *data, Bytes base, double factor, Dither dither, ElementType type) {
    _Alignas(64) int32_t noise[NOISE_TILE_WORD_COUNT];
    size_t total_count = base.size / 2;
    for (size_t i = 0; i < total_count; i += TILE_SIZE) {
        size_t noise_count = total_count - i < NOISE_TILE_WORD_COUNT ? total_count - i : NOISE_TILE_WORD_COUNT;
        if (i % NOISE_TILE_WORD_COUNT == 0) expand_noise(noise, (const Uint32 *)dither.key, (uint32_t)i, (int)noise_count);
        CALL_FOR_TILE(i, total_count, scale_dithered_differences(
            values + i, data + 2 * i, base.data + 2 * i, noise + i % NOISE_TILE_WORD_COUNT, count, factor,
            dither.max_spacing, type
        ))
    }
}

/* Returns the peak before the rounding. `limit` is below 2^23. */
MULTIVERSION static float encode_run(
    Int32 *codes, const uint8_t *data, Bytes base, ElementType type, double factor, const int8_t *signs, int limit,
    Dither dither
) {
    size_t count = base.size / get_width(type), size = get_window_size(count);
    int32_t limit_bits = BIT_CAST(float, int32_t, (float)limit);
    Float32 *values = (Float32 *)codes;
    if (!dither.key) DISPATCH_FLOAT(type, scale_differences, values, data, base.data, (int)count, factor);
    else if (type == BF16) dither_run(values, data, base, factor, dither, BF16);
    else dither_run(values, data, base, factor, dither, F16);
    for (size_t start = 0;; start = count - size) {
        multiply_signs(values + start, signs + start, size);
        apply_hadamard(values + start, size);
        if (start == count - size) break;
    }
    /* Magnitudes order like their bit patterns, and an integer maximum is vectorized. */
    int32_t peak_bits = 0;
    for (size_t i = 0; i < count; i++) {
        int32_t sign = codes[i] >> 31, bits = codes[i] & INT32_MAX;
        peak_bits = bits > peak_bits ? bits : peak_bits;
        float magnitude = BIT_CAST(int32_t, float, bits < limit_bits ? bits : limit_bits);
        /* The sum's unit in the last place is 1, so its low bits are the magnitude, rounded with ties to even. */
        int32_t code = BIT_CAST(float, int32_t, magnitude + 0x1p23f) - BIT_CAST(float, int32_t, 0x1p23f);
        codes[i] = (code ^ sign) - sign;
    }
    return BIT_CAST(int32_t, float, peak_bits);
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

MULTIVERSION static void pack_payload(uint8_t *payload, Bytes codes, Bytes wide_codes, int code_bits) {
    if (code_bits == NARROW_CODE_BITS) pack_lanes(payload, codes, wide_codes, NARROW_CODE_BITS);
    else pack_lanes(payload, codes, wide_codes, EXTENDED_CODE_BITS);
}

MULTIVERSION static void encode_row_flags(Uint64 *flags, const uint8_t *is_changed, size_t count, const uint8_t *key) {
    enum { TILE_ROW_COUNT = NOISE_TILE_WORD_COUNT / 2 };
    int32_t noise[NOISE_TILE_WORD_COUNT];
    for (size_t start = 0; start < count; start += TILE_ROW_COUNT) {
        int row_count = count - start < TILE_ROW_COUNT ? (int)(count - start) : TILE_ROW_COUNT;
        expand_noise(noise, (const Uint32 *)key, 2 * (uint32_t)start, 2 * row_count);
        for (int i = 0; i < row_count; i++) flags[start + i] = is_changed[start + i] ? ((const Uint64 *)noise)[i] : 0;
    }
}

PayloadCounts count_payload_items(const PayloadEncoding *encoding) {
    PayloadCounts counts = {0};
    for (const MatrixRun *run = encoding->runs; run < encoding->runs + encoding->run_count; run++) {
        counts.code_count += run->count, counts.row_count += count_rows(*run);
        counts.max_run_count = (size_t)run->count > counts.max_run_count ? (size_t)run->count : counts.max_run_count;
    }
    size_t field_count = LANE_BITS / encoding->code_bits;
    counts.packed_count = (counts.code_count + field_count - 1) / field_count;
    counts.flag_count = (encoding->has_row_flags ? counts.row_count : 0) + encoding->run_count + 1;
    counts.scratch_size = 4 * (counts.code_count + field_count + counts.max_run_count) + counts.row_count;
    if (encoding->lane_count > counts.packed_count) counts.scratch_size += 8 * (encoding->lane_count - counts.packed_count);
    return counts;
}

/* Writes each run's energy and peak to `figures`. Each step follows the last while the run is in the cache. */
void encode_payload(uint8_t *payload, Float64 *figures, uint8_t *scratch, const PayloadEncoding *encoding) {
    PayloadCounts counts = count_payload_items(encoding);
    size_t padded_count = counts.packed_count * (LANE_BITS / encoding->code_bits);
    size_t wide_count = encoding->lane_count ? encoding->lane_count - counts.packed_count : 0;
    Int32 *codes = (Int32 *)scratch, *unit_codes = codes + padded_count;
    Uint64 *wide_codes = (Uint64 *)(unit_codes + counts.max_run_count);
    uint8_t *is_changed = (uint8_t *)(wide_codes + wide_count);
    size_t row_lane = wide_count - counts.flag_count, flag_lane = wide_count - 1 - encoding->run_count;
    int limit = (1 << (encoding->code_bits - 1)) - 1;
    memset(codes + counts.code_count, 0, 4 * (padded_count - counts.code_count));
    memset(wide_codes, 0, 8 * wide_count);
    for (size_t index = 0; index < encoding->run_count; index++) {
        MatrixRun run = encoding->runs[index];
        ElementType type = (ElementType)run.type;
        const uint8_t *data = encoding->chunk + run.offset, *digest = encoding->digests + NOISE_KEY_BYTES * index;
        Bytes base = {encoding->base + run.offset, run.count * get_width(type)};
        double energy = measure_run(data, base, type), factor = encoding->factors[index], peak = 0;
        RunComparison comparison = compare_rows(is_changed, data, base, run);
        Dither dither = {get_width(type) == 2 && energy != 0 ? digest : NULL, INFINITY};
        if (dither.key && encoding->limits_dither) dither.max_spacing = compute_max_spacing(data, base, type);
        double max_dither = dither.key ? fmin(MAX_RELATIVE_DITHER * comparison.max_magnitude, dither.max_spacing) : 0;
        double norm = fmin(sqrt(energy) + max_dither * sqrt((double)run.count), MAX_DIFFERENCE);
        if (wide_count && factor >= 0) {
            peak = encode_run(codes, data, base, type, factor, encoding->signs, limit, dither) / factor;
            int has_negative = comparison.has_negative || (encoding->is_clipped && comparison.has_negative_base);
            wide_codes[flag_lane + index] = changes_zeros(data, base, type) + (has_negative ? 0 : NON_NEGATIVE_UNIT);
            uint8_t key[NOISE_KEY_BYTES];
            for (int i = 0; i < NOISE_KEY_BYTES; i++) key[i] = digest[i] ^ encoding->flag_key[i];
            if (encoding->has_row_flags) encode_row_flags(wide_codes + row_lane, is_changed, count_rows(run), key);
        } else if (wide_count) {
            memset(codes, 0, 4 * run.count);
        }
        if (!norm) peak = 0;
        else if (!(wide_count && 1 / MAX_SCALED_NORM < norm * factor && norm * factor < MAX_SCALED_NORM))
            peak = norm * encode_run(unit_codes, data, base, type, 1 / norm, encoding->signs, limit, dither);
        figures[2 * index] = energy, figures[2 * index + 1] = peak;
        codes += run.count, row_lane += count_rows(run);
    }
    Bytes wide_bytes = {(const uint8_t *)wide_codes, 8 * wide_count};
    if (wide_count) pack_payload(payload, (Bytes){scratch, 4 * padded_count}, wide_bytes, encoding->code_bits);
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
