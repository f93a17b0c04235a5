/* Declarations of the module `_batch`. Its vector kernels exist only for x86-64, and need AVX2 or AVX-512 at run time. */
#pragma once

#include <stddef.h>
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__)
#define HAS_VECTOR_KERNELS
#endif

enum { DIGEST_BYTES = 16, SEED_BYTES = 32, PAYLOAD_LANE_BYTES = 6 };

/* The bytes of work space that `compute_digest` needs for `size` bytes of data: 32 for each leaf of 1,024. */
static inline size_t get_digest_work_size(size_t size) { return size / 32 + 32; }

void compute_digest(uint8_t *digest, const uint8_t *data, size_t size, uint8_t *work_space);
void add_keystreams(
    uint8_t *payload, size_t size, uint32_t chunk_index, const uint8_t *seeds, const uint8_t *is_added, size_t count,
    int vector_bits
);
