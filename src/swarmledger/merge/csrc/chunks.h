/* The formats of whole chunks, as codecs/quantized.py and delta.py describe them. batch_decoder.py builds the plans. */
#pragma once

#include "kernels.h"

/* The other encodings have the number of their code bits. */
enum { RAW_ENCODING = 0, LOSSLESS_ENCODING = 1 };
enum { LENGTH_BYTES = 4, DELTA_HEADER_BYTES = LENGTH_BYTES + 8, NO_MEAN_TYPE = -1, CACHE_LINE_BYTES = 64 };
#define DELTA_MARKER UINT32_C(0xFFFFFFFF)
#define NARROW_MARKER UINT32_C(0xFFFFFFFE)
#define HAS_FLAGS (UINT32_C(1) << 31)

/* `runs` has the `run_count` quantized runs, and then the `segment_count` float segments.
 * `delta_type` is the element type of the whole chunk's delta, and `exact_type` that of its exact part's. A mean
 * type is that of an array whose mean the kernels can compute, or NO_MEAN_TYPE.
 */
typedef struct {
    int64_t size, exact_size, delta_type, exact_type, mean_type, exact_mean_type, has_16_bit_runs, run_count, segment_count;
    Run runs[];
} ChunkPlan;

/* `flags.data` is NULL if the encoding has no flags. */
typedef struct {
    Bytes flags, exact, codes;
} ChunkParts;

INLINE Quantization get_quantization(const ChunkPlan *plan, int code_bits) {
    return (Quantization){plan->runs, (size_t)plan->run_count, code_bits};
}

INLINE int has_marker(Bytes encoded, uint32_t marker) {
    return encoded.size >= LENGTH_BYTES && *(const Uint32 *)encoded.data == marker;
}

INLINE Bytes skip_bytes(Bytes bytes, size_t count) { return (Bytes){bytes.data + count, bytes.size - count}; }

INLINE size_t align_size(size_t size) { return size + -size % CACHE_LINE_BYTES; }

INLINE uint8_t *append_bytes(uint8_t *output, const void *data, size_t size) { return (uint8_t *)memcpy(output, data, size) + size; }

INLINE uint8_t *append_length(uint8_t *output, uint32_t length) { return append_bytes(output, &length, LENGTH_BYTES); }

/* Returns the delta in `work_space`, or `data` if that is no longer. */
Bytes encode_array(uint8_t *work_space, const uint8_t *data, Bytes base, int type, double *squared_distance);
/* Replaces the `size` bytes at `output` if the whole chunk's delta is shorter, and returns the resulting size. */
size_t replace_by_shorter_delta(
    uint8_t *output, size_t size, const uint8_t *chunk, Bytes base, int type, uint64_t seed, uint8_t *work_space
);

/* Returns NULL unless the plan's runs and segments are inside its chunk. */
const ChunkPlan *parse_plan(Bytes bytes);
void fill_gaps(uint8_t *output, size_t size, Quantization quantization, const uint8_t *exact);
const uint8_t *gather_gaps(uint8_t *exact, const uint8_t *chunk, size_t size, Quantization quantization);

/* These return 0 if `encoded` is malformed. */
int split_parts(ChunkParts *parts, const ChunkPlan *plan, Bytes encoded);
int decode_array(uint8_t *output, Bytes encoded, Bytes base, ElementType type);
int decode_chunk(uint8_t *output, uint8_t *work_space, const ChunkPlan *plan, int encoding, Bytes encoded, const uint8_t *base);

size_t get_decoding_work_size(const ChunkPlan *plan, int encoding);
