/* Adds the masks of secure aggregation to a payload, with the VAES instructions of AVX-512.
 *
 * A mask is the keystream of masking/seeds.py: AES-256 of the 12-byte chunk index and a 4-byte block counter that
 * starts at 2, both big-endian. ring/lanes.py describes the payload. Nothing branches on a seed or on the
 * keystream, or indexes memory with them.
 */
#include "batch.h"

#ifdef HAS_VECTOR_KERNELS
#include <immintrin.h>

#define VAES __attribute__((target("aes,vaes,avx512f,avx512bw,avx512vl")))
#define INLINE static inline __attribute__((always_inline)) VAES
#define UNROLL _Pragma("GCC unroll 16")

enum { ROUND_KEY_COUNT = 15, CIPHER_BLOCK_BYTES = 16, VECTOR_BYTES = 64, FIRST_COUNTER = 2 };
/* Eight independent vectors hide the latency of a round. A tile's keystream stays in the first-level cache. */
enum { STEP_VECTOR_COUNT = 8, STEP_BYTES = STEP_VECTOR_COUNT * VECTOR_BYTES, TILE_LANE_COUNT = 4096 };

/* FIPS 197, section 5.2. With equal columns, `aesenclast` applies only the S-box and adds its key. */
INLINE void expand_key(__m512i *round_keys, const uint8_t *seed) {
    __m128i older = _mm_loadu_si128((const __m128i *)seed), newer = _mm_loadu_si128((const __m128i *)seed + 1);
    round_keys[0] = _mm512_broadcast_i32x4(older);
    round_keys[1] = _mm512_broadcast_i32x4(newer);
    for (int i = 2; i < ROUND_KEY_COUNT; i++) {
        __m128i last_word = _mm_shuffle_epi32(newer, 0xFF);
        if (i % 2 == 0) last_word = _mm_ror_epi32(last_word, 8);
        __m128i addend = _mm_aesenclast_si128(last_word, _mm_set1_epi32(i % 2 ? 0 : 1 << (i / 2 - 1)));
        __m128i prefixes = _mm_xor_si128(older, _mm_slli_si128(older, 4));
        prefixes = _mm_xor_si128(prefixes, _mm_slli_si128(prefixes, 8));
        older = newer;
        newer = _mm_xor_si128(prefixes, addend);
        round_keys[i] = _mm512_broadcast_i32x4(newer);
    }
}

/* Writes the keystream's bytes from `offset` to `offset + size`, in whole steps. Returns where they start. */
INLINE const uint8_t *write_keystream(
    __m512i *output, const __m512i *round_keys, uint32_t chunk_index, size_t offset, size_t size
) {
    const __m512i byte_swap = _mm512_set4_epi32(0x0C0D0E0F, 0x08090A0B, 0x04050607, 0x00010203);
    const __m512i block_numbers = _mm512_setr_epi32(0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0, 3);
    __m512i counters = _mm512_set4_epi32(FIRST_COUNTER + offset / CIPHER_BLOCK_BYTES, chunk_index, 0, 0);
    counters = _mm512_add_epi32(counters, block_numbers);
    size_t skipped_size = offset % CIPHER_BLOCK_BYTES;
    for (size_t step = 0; step * STEP_BYTES < skipped_size + size; step++) {
        __m512i blocks[STEP_VECTOR_COUNT];
        UNROLL for (int i = 0; i < STEP_VECTOR_COUNT; i++) {
            blocks[i] = _mm512_xor_si512(_mm512_shuffle_epi8(counters, byte_swap), round_keys[0]);
            counters = _mm512_add_epi32(counters, _mm512_set4_epi32(VECTOR_BYTES / CIPHER_BLOCK_BYTES, 0, 0, 0));
        }
        UNROLL for (int round = 1; round < ROUND_KEY_COUNT - 1; round++)
            UNROLL for (int i = 0; i < STEP_VECTOR_COUNT; i++)
                blocks[i] = _mm512_aesenc_epi128(blocks[i], round_keys[round]);
        UNROLL for (int i = 0; i < STEP_VECTOR_COUNT; i++)
            output[step * STEP_VECTOR_COUNT + i] = _mm512_aesenclast_epi128(blocks[i], round_keys[ROUND_KEY_COUNT - 1]);
    }
    return (const uint8_t *)output + skipped_size;
}

typedef uint32_t Uint32 __attribute__((aligned(1), may_alias));
typedef uint16_t Uint16 __attribute__((aligned(1), may_alias));

INLINE void add_lanes(
    Uint32 *restrict low, Uint16 *restrict high, const Uint32 *mask_low, const Uint16 *mask_high, size_t count,
    int is_added
) {
    if (is_added) {
        for (size_t i = 0; i < count; i++) {
            uint32_t sum = low[i] + mask_low[i];
            high[i] += mask_high[i] + (sum < mask_low[i]);
            low[i] = sum;
        }
    } else {
        for (size_t i = 0; i < count; i++) {
            high[i] -= mask_high[i] + (low[i] < mask_low[i]);
            low[i] -= mask_low[i];
        }
    }
}

/* Adds or subtracts the keystream of each of the `count` seeds. */
VAES void add_keystreams(
    uint8_t *payload, size_t size, uint32_t chunk_index, const uint8_t *seeds, const uint8_t *is_added, size_t count
) {
    __m512i round_keys[ROUND_KEY_COUNT];
    __m512i low_stream[(4 * TILE_LANE_COUNT + STEP_BYTES) / VECTOR_BYTES];
    __m512i high_stream[(2 * TILE_LANE_COUNT + STEP_BYTES) / VECTOR_BYTES];
    size_t lane_count = size / PAYLOAD_LANE_BYTES;
    for (size_t index = 0; index < count; index++) {
        expand_key(round_keys, seeds + index * SEED_BYTES);
        for (size_t lane = 0; lane < lane_count; lane += TILE_LANE_COUNT) {
            size_t tile_count = lane_count - lane < TILE_LANE_COUNT ? lane_count - lane : TILE_LANE_COUNT;
            size_t low_offset = 4 * lane, high_offset = 4 * lane_count + 2 * lane;
            const void *mask_low = write_keystream(low_stream, round_keys, chunk_index, low_offset, 4 * tile_count);
            const void *mask_high = write_keystream(high_stream, round_keys, chunk_index, high_offset, 2 * tile_count);
            Uint32 *low = (Uint32 *)(payload + low_offset);
            add_lanes(low, (Uint16 *)(payload + high_offset), mask_low, mask_high, tile_count, is_added[index]);
        }
    }
}
#endif
