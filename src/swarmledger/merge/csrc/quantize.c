/* The encodings with 2 to 8 bits. quantization.py describes the format, and produces the same bytes in NumPy. */
#include <float.h>

#include "int2.h"

enum { BLOCK_SIZE = 128, STEP_BYTES = 2, SEED_BYTES = 8 };
enum { STEP_SHIFT = 47, MIN_STEP_BITS = 1 << 5, MAX_STEP_BITS = (1023 + 1012) << 5 };

typedef struct {
    ElementType type;
    int count;
    size_t index;         /* among the chunk's blocks */
    size_t element_index; /* among the chunk's quantized elements */
    size_t offset;        /* in bytes from the start of the chunk */
    uint32_t position;
    size_t run_index;
    int64_t run_end; /* the number of the run's elements up to the end of this block */
} Block;

#define FOR_EACH_BLOCK(block, quantization) \
    for (Block block = {.index = (size_t)-1}; advance_block(&block, quantization);)

INLINE int get_block_size(int code_bits, ElementType type) {
    return code_bits == 2 && type != F64 ? INT2_BLOCK_SIZE : BLOCK_SIZE;
}

INLINE int advance_block(Block *block, Quantization quantization) {
    if (block->count && block->run_end == quantization.runs[block->run_index].count)
        block->run_index++, block->run_end = 0;
    if (block->run_index == quantization.run_count) return 0;
    const Run *run = &quantization.runs[block->run_index];
    block->index++;
    block->element_index += (size_t)block->count;
    block->type = (ElementType)run->type;
    block->offset = (size_t)(run->offset + block->run_end * get_width(block->type));
    block->position = (uint32_t)run->position + (uint32_t)block->run_end;
    uint32_t block_size = (uint32_t)get_block_size(quantization.code_bits, block->type);
    int64_t remaining_count = run->count - block->run_end;
    int64_t max_count = block_size - (block->position & (block_size - 1));
    block->count = (int)(remaining_count < max_count ? remaining_count : max_count);
    block->run_end += block->count;
    return 1;
}

static size_t count_blocks(Quantization quantization) {
    size_t block_count = 0;
    for (const Run *run = quantization.runs; run < quantization.runs + quantization.run_count; run++) {
        int block_size = get_block_size(quantization.code_bits, (ElementType)run->type);
        block_count += (size_t)((run->position % block_size + run->count + block_size - 1) / block_size);
    }
    return block_count;
}

/* The header is the bitmap of the changed blocks, and with int2 the seed. */
static size_t get_header_size(Quantization quantization) {
    return (count_blocks(quantization) + 7) / 8 + (quantization.code_bits == 2 ? SEED_BYTES : 0);
}

INLINE uint64_t read_seed(Bytes encoded, size_t header_size, int is_int2) {
    return is_int2 ? *(const Uint64 *)(encoded.data + header_size - SEED_BYTES) : 0;
}

/* No record is larger than that of a whole int8 block. */
size_t get_quantized_capacity(Quantization quantization) {
    _Static_assert(INT2_MAX_RECORD_SIZE <= STEP_BYTES + BLOCK_SIZE, "an int2 record must fit in an int8 record");
    return get_header_size(quantization) + (STEP_BYTES + BLOCK_SIZE) * count_blocks(quantization);
}

INLINE size_t get_record_size(int count, int code_bits) { return STEP_BYTES + (size_t)(count * code_bits + 7) / 8; }

INLINE double decode_step(uint16_t bits) { return BIT_CAST(uint64_t, double, (uint64_t)bits << STEP_SHIFT); }

/* Rounds to nearest with ties to even: the sum's unit in the last place is 1. */
INLINE int32_t round_to_integer(double value) { return (int32_t)BIT_CAST(double, uint64_t, value + 0x1.8p52); }

/* Returns a number that is uniform in (-0.5, 0.5). */
INLINE double compute_noise(uint32_t position, uint64_t seed) {
    return (double)(int32_t)(hash_position(position, seed) | 1) * 0x1p-32;
}

/* Adds the squared differences to `squares`, element by element, so that a chunk needs one horizontal sum. */
INLINE void subtract_base(
    double *restrict differences, double *restrict squares, const uint8_t *data, const uint8_t *base, int count,
    double limit, ElementType type
) {
    prefetch_ahead(data, count * get_width(type)), prefetch_ahead(base, count * get_width(type));
    for (int i = 0; i < count; i++) {
        double difference = load_float(data, i, type) - load_float(base, i, type);
        squares[i] += difference * difference;
        differences[i] = type == F64 ? clamp_magnitude(difference, limit) : difference;
    }
}

/* Eight codes fill `code_bits` bytes. `codes` has zeros from `count` to the next multiple of 8. */
INLINE void pack_codes(uint8_t *restrict output, const uint32_t *codes, int count, int code_bits) {
    uint8_t packed[BLOCK_SIZE];
    for (int group = 0; group < (count + 7) / 8; group++) {
        uint64_t word = 0;
        for (int i = 0; i < 8; i++) word |= (uint64_t)codes[8 * group + i] << i * code_bits;
        *(Uint64 *)(packed + group * code_bits) = word;
    }
    memcpy(output, packed, (size_t)(count * code_bits + 7) / 8);
}

INLINE void unpack_codes(int8_t *restrict codes, const uint8_t *input, int count, int code_bits) {
    uint8_t packed[BLOCK_SIZE] = {0};
    int sign_bit = 1 << (code_bits - 1);
    memcpy(packed, input, (size_t)(count * code_bits + 7) / 8);
    for (int group = 0; group < (count + 7) / 8; group++) {
        uint64_t word = *(const Uint64 *)(packed + group * code_bits);
        for (int i = 0; i < 8; i++)
            codes[8 * group + i] = (int8_t)((int)((word >> i * code_bits & (2 * sign_bit - 1)) ^ sign_bit) - sign_bit);
    }
}

/* Returns the record's size, or 0 if the block is unchanged. */
INLINE size_t write_record(
    uint8_t *restrict record, const double *differences, int count, int code_bits, uint32_t position, uint64_t seed
) {
    int64_t amplitude_bits = 0;
    for (int i = 0; i < count; i++) {
        int64_t bits = BIT_CAST(double, int64_t, differences[i]) & INT64_MAX;
        amplitude_bits = bits > amplitude_bits ? bits : amplitude_bits;
    }
    if (!amplitude_bits) return 0;
    double min_step = BIT_CAST(int64_t, double, amplitude_bits) / ((1 << (code_bits - 1)) - 1);
    uint64_t min_step_bits = BIT_CAST(double, uint64_t, min_step > DBL_MIN ? min_step : DBL_MIN);
    uint16_t step_bits = (uint16_t)((min_step_bits + (UINT64_C(1) << STEP_SHIFT) - 1) >> STEP_SHIFT);
    double inverse_step = 1 / decode_step(step_bits);
    *(Uint16 *)record = step_bits;
    if (code_bits == 8) {
        for (int i = 0; i < count; i++)
            record[STEP_BYTES + i] = (uint8_t)round_to_integer(differences[i] * inverse_step);
    } else {
        uint32_t codes[BLOCK_SIZE + 8], mask = (1u << code_bits) - 1;
        for (int i = 0; i < count; i++)
            codes[i] = round_to_integer(differences[i] * inverse_step + compute_noise(position + i, seed)) & mask;
        memset(codes + count, 0, 8 * sizeof(*codes));
        if (code_bits != 4) pack_codes(record + STEP_BYTES, codes, count, code_bits);
        else for (int i = 0; i < (count + 1) / 2; i++) record[STEP_BYTES + i] = codes[2 * i] | codes[2 * i + 1] << 4;
    }
    return get_record_size(count, code_bits);
}

/* Evaluates `statement` with `count` as a compile-time constant for whole blocks, whose loops then have no tail. */
#define SPECIALIZE_COUNT(block, is_int2, statement)                    \
    if ((block).count == ((is_int2) ? INT2_BLOCK_SIZE : BLOCK_SIZE)) { \
        const int count = (is_int2) ? INT2_BLOCK_SIZE : BLOCK_SIZE;    \
        statement;                                                     \
    } else {                                                           \
        const int count = (block).count;                               \
        statement;                                                     \
    }

/* Calls `function` with its last argument, `is_int2`, as a compile-time constant. */
#define DISPATCH_INT2(quantization, function, ...) \
    ((quantization).code_bits == 2 ? function(__VA_ARGS__, 1) : function(__VA_ARGS__, 0))

INLINE Int2Block describe_int2_block(Block block, int count, const uint8_t *base, uint64_t seed) {
    return (Int2Block){base + block.offset, block.type, count, block.position, seed};
}

INLINE size_t quantize_blocks(
    uint8_t *output, Quantization quantization, const uint8_t *data, int is_difference, const uint8_t *base,
    double limit, uint64_t seed, double *squared_distance, int is_int2
) {
    _Alignas(64) double differences[INT2_BLOCK_SIZE], squares[INT2_BLOCK_SIZE] = {0};
    size_t size = get_header_size(quantization), record_size;
    int code_bits = quantization.code_bits;
    memset(output, 0, size);
    if (is_int2) *(Uint64 *)(output + size - SEED_BYTES) = seed;
    FOR_EACH_BLOCK(block, quantization) {
        SPECIALIZE_COUNT(block, is_int2, {
            if (is_difference) memcpy(differences, data + 8 * block.element_index, 8 * (size_t)count);
            else DISPATCH_FLOAT(block.type, subtract_base, differences, squares, data + block.offset,
                                base + block.offset, count, limit);
            Int2Block target = describe_int2_block(block, count, base, seed);
            if (is_int2) record_size = write_int2_record(output + size, differences, &target);
            else record_size = write_record(output + size, differences, count, code_bits, block.position, seed);
        })
        output[block.index / 8] |= (record_size != 0) << block.index % 8;
        size += record_size;
    }
    *squared_distance = 0;
    for (int i = 0; i < INT2_BLOCK_SIZE; i++) *squared_distance += squares[i];
    return size;
}

/* Returns the encoded size. With `is_difference`, `data` holds the float64 differences of the runs, without gaps. */
MULTIVERSION size_t quantize(
    uint8_t *output, Quantization quantization, const uint8_t *data, int is_difference, const uint8_t *base,
    double limit, uint64_t seed, double *squared_distance
) {
    return DISPATCH_INT2(
        quantization, quantize_blocks, output, quantization, data, is_difference, base, limit, seed, squared_distance
    );
}

INLINE int is_block_changed(Bytes encoded, Block block) { return encoded.data[block.index / 8] >> block.index % 8 & 1; }

/* Returns the record at `*offset` and advances `*offset`, or returns NULL if the record is malformed. */
INLINE const uint8_t *read_record(Bytes encoded, size_t *offset, int count, int code_bits) {
    const uint8_t *record = encoded.data + *offset;
    prefetch_ahead(record, get_record_size(count, code_bits));
    *offset += get_record_size(count, code_bits);
    if (*offset > encoded.size) return NULL;
    uint16_t step_bits = *(const Uint16 *)record;
    return step_bits >= MIN_STEP_BITS && step_bits <= MAX_STEP_BITS ? record : NULL;
}

INLINE void decode_record(double *restrict differences, const uint8_t *record, int count, int code_bits) {
    const int8_t *codes = (const int8_t *)record + STEP_BYTES;
    int8_t unpacked[BLOCK_SIZE];
    double step = decode_step(*(const Uint16 *)record);
    if (code_bits == 4) {
        for (int i = 0; i < (count + 1) / 2; i++)
            unpacked[2 * i] = ((codes[i] & 15) ^ 8) - 8, unpacked[2 * i + 1] = (((uint8_t)codes[i] >> 4) ^ 8) - 8;
        codes = unpacked;
    } else if (code_bits != 8) {
        unpack_codes(unpacked, record + STEP_BYTES, count, code_bits);
        codes = unpacked;
    }
    for (int i = 0; i < count; i++) differences[i] = codes[i] * step;
}

/* Decodes the record at `*offset` and advances `*offset`. Returns 0 if the record is malformed. */
INLINE int read_differences(
    double *restrict differences, Bytes encoded, size_t *offset, Int2Block block, int code_bits, int is_int2
) {
    if (is_int2) return read_int2_record(differences, encoded, offset, &block);
    const uint8_t *record = read_record(encoded, offset, block.count, code_bits);
    if (record) decode_record(differences, record, block.count, code_bits);
    return record != NULL;
}

INLINE int sum_blocks(
    double *sums, Quantization quantization, const Input *inputs, size_t input_count, const uint8_t *base, int is_int2
) {
    _Alignas(64) double differences[INT2_BLOCK_SIZE], block_sums[INT2_BLOCK_SIZE];
    size_t header_size = get_header_size(quantization), offsets[MAX_INPUT_COUNT];
    for (size_t j = 0; j < input_count; j++)
        if ((offsets[j] = header_size) > inputs[j].encoded.size) return 0;
    FOR_EACH_BLOCK(block, quantization) {
        memset(block_sums, 0, sizeof(double) * (is_int2 ? INT2_BLOCK_SIZE : BLOCK_SIZE));
        for (size_t j = 0; j < input_count; j++) {
            Bytes encoded = inputs[j].encoded;
            if (!is_block_changed(encoded, block)) continue;
            double weight = inputs[j].sample_count * (inputs[j].scale == NO_CLIPPING ? 1 : inputs[j].scale);
            int code_bits = inputs[j].code_bits ? inputs[j].code_bits : quantization.code_bits;
            SPECIALIZE_COUNT(block, is_int2, {
                Int2Block source = describe_int2_block(block, count, base, read_seed(encoded, header_size, is_int2));
                if (!read_differences(differences, encoded, &offsets[j], source, code_bits, is_int2)) return 0;
                for (int i = 0; i < count; i++) block_sums[i] += weight * differences[i];
            })
        }
        memcpy(sums + block.element_index, block_sums, 8 * (size_t)block.count);
    }
    for (size_t j = 0; j < input_count; j++)
        if (offsets[j] != inputs[j].encoded.size) return 0;
    return 1;
}

/* Writes the sums of the weighted differences. Returns 0 if an input is malformed. */
MULTIVERSION int sum_codes(
    double *sums, Quantization quantization, const Input *inputs, size_t input_count, const uint8_t *base
) {
    return DISPATCH_INT2(quantization, sum_blocks, sums, quantization, inputs, input_count, base);
}

/* Like clamp_magnitude, but one integer minimum: magnitudes order like their bit patterns. */
INLINE double limit_magnitude(double value, double limit) {
    int64_t bits = BIT_CAST(double, int64_t, fabs(value)), limit_bits = BIT_CAST(double, int64_t, limit);
    return copysign(BIT_CAST(int64_t, double, bits < limit_bits ? bits : limit_bits), value);
}

/* Rounds each sum to odd with 24 bits, from which one rounding to 8 bits gives the nearest bfloat16. That step takes
 * half as many vectors. Returns 0 if a sum is subnormal as a float32, or needs the limit.
 */
INLINE int add_to_bfloat16(uint8_t *restrict output, const uint8_t *base, const double *differences, int count) {
    const uint64_t low_mask = (UINT64_C(1) << 29) - 1;
    uint32_t max_magnitude = 0, min_magnitude = UINT32_MAX;
    for (int i = 0; i < count; i++) {
        uint64_t sum = BIT_CAST(double, uint64_t, load_float(base, i, BF16) - (0.0 - differences[i]));
        float odd = (float)BIT_CAST(uint64_t, double, (sum | ((sum & low_mask) + low_mask)) & ~low_mask);
        uint32_t bits = BIT_CAST(float, uint32_t, odd), magnitude = bits << 1;
        max_magnitude = magnitude > max_magnitude ? magnitude : max_magnitude;
        /* Subtracting 1 leaves the zeros out. */
        min_magnitude = magnitude - 1 < min_magnitude ? magnitude - 1 : min_magnitude;
        ((Uint16 *)output)[i] = (uint16_t)((bits + 0x7FFF + (bits >> 16 & 1)) >> 16);
    }
    return min_magnitude >= BIT_CAST(float, uint32_t, FLT_MIN) << 1 &&
           max_magnitude <= BIT_CAST(float, uint32_t, 0x1.FEp127f) << 1;
}

INLINE void add_to_base(
    uint8_t *restrict output, const uint8_t *base, const double *differences, int count, ElementType type
) {
    prefetch_ahead(base, count * get_width(type));
    if (type == BF16 && add_to_bfloat16(output, base, differences, count)) return;
    for (int i = 0; i < count; i++) {
        /* Unlike an addition, subtracting +0.0 keeps the sign of a zero. The base is finite and within the limit. */
        double sum = load_float(base, i, type) - (0.0 - differences[i]);
        if (type == F32) {
            /* Limiting after the rounding gives the same bits, and infinity follows FLT_MAX. */
            uint32_t bits = BIT_CAST(float, uint32_t, (float)sum);
            ((Uint32 *)output)[i] = bits - ((bits & INT32_MAX) == BIT_CAST(float, uint32_t, INFINITY));
        } else if (type == F64) {
            ((Float64 *)output)[i] = limit_magnitude(sum, 0x1p1013);
        } else {
            ((Uint16 *)output)[i] = narrow_to_16_bits(limit_magnitude(sum, type == BF16 ? 0x1.FEp127 : 65504), type);
        }
    }
}

INLINE int apply_blocks(uint8_t *output, Quantization quantization, Bytes encoded, const uint8_t *base, int is_int2) {
    _Alignas(64) double differences[INT2_BLOCK_SIZE];
    size_t offset = get_header_size(quantization);
    if (offset > encoded.size) return 0;
    uint64_t seed = read_seed(encoded, offset, is_int2);
    FOR_EACH_BLOCK(block, quantization) {
        if (!is_block_changed(encoded, block)) {
            memcpy(output + block.offset, base + block.offset, (size_t)(block.count * get_width(block.type)));
            continue;
        }
        SPECIALIZE_COUNT(block, is_int2, {
            Int2Block source = describe_int2_block(block, count, base, seed);
            if (!read_differences(differences, encoded, &offset, source, quantization.code_bits, is_int2)) return 0;
            DISPATCH_FLOAT(block.type, add_to_base, output + block.offset, base + block.offset, differences, count);
        })
    }
    return offset == encoded.size;
}

/* Writes the runs of `output`. Returns 0 if the input is malformed. */
MULTIVERSION int apply_codes(uint8_t *output, Quantization quantization, Bytes encoded, const uint8_t *base) {
    return DISPATCH_INT2(quantization, apply_blocks, output, quantization, encoded, base);
}
