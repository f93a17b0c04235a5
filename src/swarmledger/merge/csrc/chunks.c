/* The parts of whole chunks. The decoder gives the bytes of each codec's `decode_merged`, but rejects DEFLATE flags. */
#include "chunks.h"

enum { MAX_CHUNK_BYTES = 1 << 30, DELTA_SAMPLE_BYTES = 16 * 1024 };
#define DELTA_SAMPLE_MARGIN 1.1

/* Returns the bytes that the runs cover, or -1 unless they are non-empty floats in ascending order below `size`. */
static int64_t count_run_bytes(const Run *runs, int64_t run_count, int64_t size) {
    int64_t end_offset = 0, byte_count = 0;
    for (const Run *run = runs; run < runs + run_count; run++) {
        if ((uint64_t)run->type > F16 || run->offset < end_offset || run->offset > size || run->count <= 0 ||
            run->count > (size - run->offset) / get_width(run->type) || run->position < 0)
            return -1;
        end_offset = run->offset + run->count * get_width(run->type);
        byte_count += end_offset - run->offset;
    }
    return byte_count;
}

static int has_whole_elements(int64_t size, int64_t type) { return (uint64_t)type < TYPE_COUNT && size % get_width(type) == 0; }

static int is_mean_type(int64_t size, int64_t type) {
    return type == NO_MEAN_TYPE || (type >= F32 && type <= F16 && has_whole_elements(size, type));
}

const ChunkPlan *parse_plan(Bytes bytes) {
    const ChunkPlan *plan = (const ChunkPlan *)bytes.data;
    if (bytes.size < sizeof(ChunkPlan) || plan->size <= 0 || plan->size > MAX_CHUNK_BYTES) return NULL;
    uint64_t count = (bytes.size - sizeof(ChunkPlan)) / sizeof(Run);
    if ((uint64_t)plan->run_count > count || (uint64_t)plan->segment_count != count - plan->run_count) return NULL;
    int64_t run_bytes = count_run_bytes(plan->runs, plan->run_count, plan->size);
    int is_valid = run_bytes >= 0 && plan->exact_size == plan->size - run_bytes &&
                   count_run_bytes(plan->runs + plan->run_count, plan->segment_count, plan->size) >= 0 &&
                   has_whole_elements(plan->size, plan->delta_type) && has_whole_elements(plan->exact_size, plan->exact_type) &&
                   is_mean_type(plan->size, plan->mean_type) && is_mean_type(plan->exact_size, plan->exact_mean_type);
    return is_valid ? plan : NULL;
}

/* Copies `exact` to the bytes of `output` that are in no run. */
void fill_gaps(uint8_t *output, size_t size, Quantization quantization, const uint8_t *exact) {
    size_t offset = 0;
    for (const Run *run = quantization.runs; run < quantization.runs + quantization.run_count; run++) {
        memcpy(output + offset, exact, run->offset - offset);
        exact += run->offset - offset;
        offset = run->offset + run->count * get_width(run->type);
    }
    memcpy(output + offset, exact, size - offset);
}

/* The inverse of `fill_gaps`. Returns `exact`. */
const uint8_t *gather_gaps(uint8_t *exact, const uint8_t *chunk, size_t size, Quantization quantization) {
    uint8_t *next = exact;
    size_t offset = 0;
    for (const Run *run = quantization.runs; run < quantization.runs + quantization.run_count; run++) {
        next = append_bytes(next, chunk + offset, run->offset - offset);
        offset = run->offset + run->count * get_width(run->type);
    }
    append_bytes(next, chunk + offset, size - offset);
    return exact;
}

Bytes encode_array(uint8_t *work_space, const uint8_t *data, Bytes base, int type, double *squared_distance) {
    size_t size = encode_delta(work_space, data, base, (ElementType)type, squared_distance);
    return size ? (Bytes){work_space, size} : (Bytes){data, base.size};
}

size_t replace_by_shorter_delta(
    uint8_t *output, size_t size, const uint8_t *chunk, Bytes base, int type, uint64_t seed, uint8_t *work_space
) {
    double unused_distance;
    if (base.size >= 4 * DELTA_SAMPLE_BYTES) {
        size_t sample_size = encode_array(work_space, chunk, (Bytes){base.data, DELTA_SAMPLE_BYTES}, type, &unused_distance).size;
        if ((double)(sample_size * base.size) > DELTA_SAMPLE_MARGIN * (double)size * DELTA_SAMPLE_BYTES) return size;
    }
    Bytes delta = encode_array(work_space, chunk, base, type, &unused_distance);
    if (DELTA_HEADER_BYTES + delta.size >= size) return size;
    append_bytes(append_bytes(append_length(output, DELTA_MARKER), &seed, sizeof(seed)), delta.data, delta.size);
    return DELTA_HEADER_BYTES + delta.size;
}

/* Removes a length, which has `tag` added, and that many bytes from `encoded`. */
static int take_part(Bytes *part, Bytes *encoded, uint32_t tag) {
    if (encoded->size < LENGTH_BYTES) return 0;
    *part = (Bytes){encoded->data + LENGTH_BYTES, *(const Uint32 *)encoded->data - tag};
    if (part->size > encoded->size - LENGTH_BYTES) return 0;
    *encoded = skip_bytes(*encoded, LENGTH_BYTES + part->size);
    return 1;
}

int split_parts(ChunkParts *parts, const ChunkPlan *plan, Bytes encoded) {
    *parts = (ChunkParts){.codes = encoded};
    int has_flags = plan->run_count && encoded.size >= LENGTH_BYTES && *(const Uint32 *)encoded.data >= HAS_FLAGS;
    if (has_flags && !take_part(&parts->flags, &parts->codes, HAS_FLAGS)) return 0;
    return take_part(&parts->exact, &parts->codes, 0) && !parts->exact.size == !plan->exact_size &&
           !parts->codes.size == !plan->run_count;
}

/* An encoding with the size of `base` is the array itself. */
int decode_array(uint8_t *output, Bytes encoded, Bytes base, ElementType type) {
    if (encoded.size != base.size) return decode_delta(output, encoded, base, type);
    memcpy(output, encoded.data, base.size);
    return 1;
}

size_t get_decoding_work_size(const ChunkPlan *plan, int encoding) {
    return encoding > LOSSLESS_ENCODING ? 2 * plan->exact_size + get_flags_capacity(get_quantization(plan, encoding)) : 0;
}

int decode_chunk(uint8_t *output, uint8_t *work_space, const ChunkPlan *plan, int encoding, Bytes encoded, const uint8_t *base) {
    Bytes whole_base = {base, plan->size};
    if (encoding == RAW_ENCODING && encoded.size != whole_base.size) return 0;
    if (encoding <= LOSSLESS_ENCODING) return decode_array(output, encoded, whole_base, plan->delta_type);
    if (plan->run_count && has_marker(encoded, DELTA_MARKER))
        return encoded.size >= DELTA_HEADER_BYTES &&
               decode_array(output, skip_bytes(encoded, DELTA_HEADER_BYTES), whole_base, plan->delta_type);
    ChunkParts parts;
    if (!split_parts(&parts, plan, encoded)) return 0;
    if (!plan->run_count) return decode_array(output, parts.exact, whole_base, plan->exact_type);
    Quantization quantization = get_quantization(plan, encoding);
    if (plan->exact_size) {
        uint8_t *exact = work_space + plan->exact_size;
        gather_gaps(work_space, base, plan->size, quantization);
        if (!decode_array(exact, parts.exact, (Bytes){work_space, plan->exact_size}, plan->exact_type)) return 0;
        fill_gaps(output, plan->size, quantization, exact);
    }
    return apply_codes(output, quantization, parts.codes, base) &&
           (!parts.flags.data || apply_flags(output, work_space, quantization, parts.flags, base));
}
