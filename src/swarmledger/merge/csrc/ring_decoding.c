/* An owner's kernel of secure aggregation: from a chunk's unmasked sums to its merged codes, as in ring/decoding.py. */
#include "ring.h"

#define LANE_MASK ((UINT64_C(1) << LANE_BITS) - 1)

typedef struct {
    double factor;
    int keeps_zeros, removes_dither, is_non_negative;
} Decoding;

INLINE uint32_t is_zero(const uint8_t *array, int index, ElementType type) {
    if (type == F64) return (((const Uint64 *)array)[index] << 1) == 0;
    return type == F32 ? (((const Uint32 *)array)[index] << 1) == 0 : (((const Uint16 *)array)[index] & 0x7FFF) == 0;
}

/* Handles at most TILE_SIZE elements. No loop has both bytes and doubles, which would need more vector registers. */
INLINE void scale_sums(
    Float64 *restrict differences, uint8_t *restrict is_unchanged, const Float32 *sums, const uint8_t *base, int count,
    Decoding decoding, ElementType type
) {
    _Alignas(64) float values[TILE_SIZE], base_values[TILE_SIZE];
    uint32_t keeps_zeros = decoding.keeps_zeros, is_non_negative = decoding.is_non_negative;
    for (int i = 0; i < count; i++) {
        uint32_t is_kept = (keeps_zeros & is_zero(base, i, type)) | (is_unchanged[i] != 0);
        values[i] = BIT_CAST(uint32_t, float, BIT_CAST(float, uint32_t, sums[i]) & (is_kept - 1));
    }
    for (int i = 0; i < count; i++) differences[i] = values[i] * decoding.factor;
    if (get_width(type) != 2 || !decoding.removes_dither) return;
    for (int i = 0; i < count; i++) base_values[i] = widen_16_bits(((const Uint16 *)base)[i], type);
    for (int i = 0; i < count; i++) {
        double value = base_values[i] + differences[i], limit = type == BF16 ? 0x1.FEp127 : 0x1.FFCp15;
        double rounded = copysign(round_to_16_bits(fabs(value) < limit ? fabs(value) : limit, type), value);
        differences[i] = rounded - base_values[i], values[i] = (float)rounded;
    }
    for (int i = 0; i < count; i++)
        is_unchanged[i] |= (values[i] == base_values[i]) & ~(is_non_negative & (base_values[i] < 0));
}

/* `values` has the run's int32 sums, and is overwritten. */
MULTIVERSION static void decode_run(
    Float64 *differences, uint8_t *is_unchanged, Float32 *values, Bytes base, ElementType type, const int8_t *signs,
    Decoding decoding
) {
    size_t total_count = base.size / get_width(type), size = get_window_size(total_count);
    for (size_t i = 0; i < total_count; i++) values[i] = (float)((const Int32 *)values)[i];
    for (size_t start = total_count - size;; start = 0) {
        apply_hadamard(values + start, size);
        multiply_signs(values + start, signs + start, size);
        if (!start) break;
    }
    for (size_t i = 0; i < total_count; i += TILE_SIZE) {
        const uint8_t *base_tile = base.data + i * get_width(type);
        CALL_FOR_TILE(i, total_count, DISPATCH_FLOAT(
            type, scale_sums, differences + i, is_unchanged + i, values + i, base_tile, count, decoding
        ))
    }
}

INLINE uint32_t extend_sign(uint32_t value, int bit_count) {
    return (uint32_t)((int32_t)(value << (32 - bit_count)) >> (32 - bit_count));
}

/* A negative code has borrowed 1 from the next field, so the lane's two parts need no 64-bit arithmetic. */
INLINE void unpack_codes(Uint32 *codes, Bytes payload, size_t packed_count, int code_bits, int is_added) {
    const Uint32 *low = (const Uint32 *)payload.data;
    const Uint16 *high = (const Uint16 *)(low + payload.size / LANE_BYTES);
#pragma GCC ivdep
    for (size_t i = 0; i < packed_count; i++) {
        uint32_t first = extend_sign(low[i], code_bits);
        uint32_t rest = (low[i] >> code_bits | (uint32_t)high[i] << (32 - code_bits)) + (first >> 31);
        uint32_t second = extend_sign(rest, code_bits), third = extend_sign((rest - second) >> 16, 16);
        codes[i] = first + (is_added ? codes[i] : 0);
        codes[packed_count + i] = second + (is_added ? codes[packed_count + i] : 0);
        if (code_bits == NARROW_CODE_BITS) codes[2 * packed_count + i] = third + (is_added ? codes[2 * packed_count + i] : 0);
    }
}

/* Writes the codes of the first group's `payload`, or adds those of a later one. */
MULTIVERSION static void unpack_payload(
    Uint32 *codes, Int64 *wide_sums, Bytes payload, size_t packed_count, int code_bits, int is_added
) {
    if (code_bits == NARROW_CODE_BITS && !is_added) unpack_codes(codes, payload, packed_count, NARROW_CODE_BITS, 0);
    else if (code_bits == NARROW_CODE_BITS) unpack_codes(codes, payload, packed_count, NARROW_CODE_BITS, 1);
    else if (!is_added) unpack_codes(codes, payload, packed_count, EXTENDED_CODE_BITS, 0);
    else unpack_codes(codes, payload, packed_count, EXTENDED_CODE_BITS, 1);
    size_t count = payload.size / LANE_BYTES;
    const Uint32 *low = (const Uint32 *)payload.data;
    const Uint16 *high = (const Uint16 *)(low + count);
    for (size_t i = packed_count; i < count; i++, wide_sums++)
        *wide_sums = (int64_t)(int16_t)high[i] * (INT64_C(1) << 32) + low[i] + (is_added ? *wide_sums : 0);
}

static void mark_unchanged_rows(uint8_t *is_unchanged, MatrixRun run, const Int64 *flag_sums) {
    for (int64_t start = 0, stop = run.row_size - run.first_column; start < run.count; start = stop, stop += run.row_size)
        if (!(*flag_sums++ & LANE_MASK)) memset(is_unchanged + start, 1, (stop < run.count ? stop : run.count) - start);
}

size_t get_decoding_scratch_size(PayloadCounts counts) { return (8 + 4 + 1) * counts.code_count + 64; }

/* Returns the size of `codes`. The scratch replaces `differences` and `is_unchanged` if they are NULL. */
size_t decode_payload(
    uint8_t *codes, Int64 *wide_sums, Float64 *differences, uint8_t *is_unchanged, uint8_t *scratch,
    const PayloadDecoding *decoding
) {
    const PayloadEncoding *encoding = &decoding->encoding;
    PayloadCounts counts = count_payload_items(encoding);
    Uint32 *sums = (Uint32 *)scratch;
    uint8_t *free_space = scratch + (4 * counts.code_count + 8 + 31) / 32 * 32;
    if (!differences) differences = (Float64 *)free_space;
    if (!is_unchanged) is_unchanged = free_space + 8 * counts.code_count;
    for (size_t i = 0; i < decoding->group_count; i++)
        unpack_payload(sums, wide_sums, decoding->group_sums[i], counts.packed_count, encoding->code_bits, i > 0);
    if (!encoding->run_count) return 0;
    const Int64 *wide_end = wide_sums + encoding->lane_count - counts.packed_count;
    const Int64 *row_flags = wide_end - counts.flag_count, *run_flags = wide_end - 1 - encoding->run_count;
    memset(is_unchanged, 0, counts.code_count);
    for (size_t index = 0, start = 0; index < encoding->run_count; start += encoding->runs[index++].count) {
        MatrixRun run = encoding->runs[index];
        ElementType type = (ElementType)run.type;
        if (encoding->has_row_flags) mark_unchanged_rows(is_unchanged + start, run, row_flags), row_flags += count_rows(run);
        int64_t zero_change_count = run_flags[index] & (NON_NEGATIVE_UNIT - 1);
        int is_non_negative = (run_flags[index] - zero_change_count) / NON_NEGATIVE_UNIT == decoding->update_count;
        decode_run(
            differences + start, is_unchanged + start, (Float32 *)sums + start,
            (Bytes){encoding->base + run.offset, run.count * get_width(type)}, type, encoding->signs,
            (Decoding){encoding->factors[index], !zero_change_count, decoding->removes_dither, is_non_negative}
        );
    }
    double squared_distance;
    return quantize(
        codes, decoding->quantization, (const uint8_t *)differences, 1, encoding->base, 0, decoding->seed, &squared_distance
    );
}
