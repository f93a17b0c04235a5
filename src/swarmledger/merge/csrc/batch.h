/* Declarations of the module `_batch`. Its vector kernels exist only for x86-64, and need AVX-512 at run time. */
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__)
#define HAS_VECTOR_KERNELS
#endif

enum { SEED_BYTES = 32, PAYLOAD_LANE_BYTES = 6 };

void add_keystreams(
    uint8_t *payload, size_t size, uint32_t chunk_index, const uint8_t *seeds, const uint8_t *is_added, size_t count
);
