/* Adds the masks of secure aggregation to a payload, with VAES and AVX-512, or with AVX2 and either VAES or AES-NI.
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
#define AES_NI __attribute__((target("aes,avx2")))
#define UNROLL _Pragma("GCC unroll 16")

enum { ROUND_KEY_COUNT = 15, CIPHER_BLOCK_BYTES = 16, VECTOR_BYTES = 64, FIRST_COUNTER = 2 };
/* Eight independent vectors hide the latency of a round. A tile's sums stay in the first-level cache. */
enum { STEP_VECTOR_COUNT = 8, STEP_BYTES = STEP_VECTOR_COUNT * VECTOR_BYTES, TILE_LANE_COUNT = 2048 };
/* Bounds the round keys on the stack. */
enum { MAX_PASS_MASK_COUNT = 64 };

typedef struct {
    __m128i round_keys[ROUND_KEY_COUNT];
    int is_added;
} Mask;

/* The sum of several masks in one tile. `high` starts at the cipher block that has the tile's first high part. */
typedef struct {
    __m512i low[4 * TILE_LANE_COUNT / VECTOR_BYTES];
    __m512i carries[4 * TILE_LANE_COUNT / VECTOR_BYTES];
    __m512i high[(2 * TILE_LANE_COUNT + STEP_BYTES) / VECTOR_BYTES];
} TileSums;

/* FIPS 197, section 5.2. With equal columns, `aesenclast` applies only the S-box and adds its key. */
AES_NI static void expand_key(__m128i *round_keys, const uint8_t *seed) {
    __m128i older = _mm_loadu_si128((const __m128i *)seed), newer = _mm_loadu_si128((const __m128i *)seed + 1);
    round_keys[0] = older;
    round_keys[1] = newer;
    for (int i = 2; i < ROUND_KEY_COUNT; i++) {
        __m128i last_word = _mm_shuffle_epi32(newer, 0xFF);
        if (i % 2 == 0) last_word = _mm_alignr_epi8(last_word, last_word, 1);
        __m128i addend = _mm_aesenclast_si128(last_word, _mm_set1_epi32(i % 2 ? 0 : 1 << (i / 2 - 1)));
        __m128i prefixes = _mm_xor_si128(older, _mm_slli_si128(older, 4));
        prefixes = _mm_xor_si128(prefixes, _mm_slli_si128(prefixes, 8));
        older = newer;
        newer = _mm_xor_si128(prefixes, addend);
        round_keys[i] = newer;
    }
}

/* Adds or subtracts the keystream, in whole steps, from the cipher block at `offset` until `offset + size`.
 *
 * With `carries`, it consists of low parts, and otherwise of high parts. The additions overlap the next step's rounds.
 */
INLINE void accumulate_keystream(
    __m512i *sums, __m512i *carries, const Mask *mask, int is_added, uint32_t chunk_index, size_t offset, size_t size
) {
    const __m512i byte_swap = _mm512_set4_epi32(0x0C0D0E0F, 0x08090A0B, 0x04050607, 0x00010203);
    const __m512i block_numbers = _mm512_setr_epi32(0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0, 3);
    const __m512i carry = _mm512_set1_epi32(is_added ? 1 : -1);
    __m512i round_keys[ROUND_KEY_COUNT];
    UNROLL for (int round = 0; round < ROUND_KEY_COUNT; round++)
        round_keys[round] = _mm512_broadcast_i32x4(mask->round_keys[round]);
    __m512i counters = _mm512_set4_epi32(FIRST_COUNTER + offset / CIPHER_BLOCK_BYTES, chunk_index, 0, 0);
    counters = _mm512_add_epi32(counters, block_numbers);
    for (size_t step = 0; step * STEP_BYTES < offset % CIPHER_BLOCK_BYTES + size; step++) {
        __m512i blocks[STEP_VECTOR_COUNT];
        UNROLL for (int i = 0; i < STEP_VECTOR_COUNT; i++) {
            blocks[i] = _mm512_xor_si512(_mm512_shuffle_epi8(counters, byte_swap), round_keys[0]);
            counters = _mm512_add_epi32(counters, _mm512_set4_epi32(VECTOR_BYTES / CIPHER_BLOCK_BYTES, 0, 0, 0));
        }
        UNROLL for (int round = 1; round < ROUND_KEY_COUNT - 1; round++)
            UNROLL for (int i = 0; i < STEP_VECTOR_COUNT; i++)
                blocks[i] = _mm512_aesenc_epi128(blocks[i], round_keys[round]);
        UNROLL for (int i = 0; i < STEP_VECTOR_COUNT; i++) {
            size_t index = step * STEP_VECTOR_COUNT + i;
            __m512i term = _mm512_aesenclast_epi128(blocks[i], round_keys[ROUND_KEY_COUNT - 1]), sum = sums[index];
            if (carries) {
                sums[index] = is_added ? _mm512_add_epi32(sum, term) : _mm512_sub_epi32(sum, term);
                __mmask16 has_wrapped = _mm512_cmplt_epu32_mask(is_added ? sums[index] : sum, term);
                carries[index] = _mm512_mask_add_epi32(carries[index], has_wrapped, carries[index], carry);
            } else {
                sums[index] = is_added ? _mm512_add_epi16(sum, term) : _mm512_sub_epi16(sum, term);
            }
        }
    }
}

typedef uint32_t Uint32 __attribute__((aligned(1), may_alias));
typedef uint16_t Uint16 __attribute__((aligned(1), may_alias));

/* Adds `masks` to the `count` lanes whose parts start at `low_offset` and `high_offset` of the payload. */
VAES static void mask_tile(
    uint8_t *payload, size_t low_offset, size_t high_offset, size_t count, uint32_t chunk_index, const Mask *masks,
    size_t mask_count
) {
    TileSums sums = {0};
    for (const Mask *mask = masks; mask < masks + mask_count; mask++) {
        /* Each branch makes `is_added` a compile-time constant. */
        if (mask->is_added) {
            accumulate_keystream(sums.low, sums.carries, mask, 1, chunk_index, low_offset, 4 * count);
            accumulate_keystream(sums.high, NULL, mask, 1, chunk_index, high_offset, 2 * count);
        } else {
            accumulate_keystream(sums.low, sums.carries, mask, 0, chunk_index, low_offset, 4 * count);
            accumulate_keystream(sums.high, NULL, mask, 0, chunk_index, high_offset, 2 * count);
        }
    }
    Uint32 *restrict low = (Uint32 *)(payload + low_offset);
    Uint16 *restrict high = (Uint16 *)(payload + high_offset);
    const Uint32 *low_sums = (const Uint32 *)sums.low, *carries = (const Uint32 *)sums.carries;
    const Uint16 *high_sums = (const Uint16 *)((const uint8_t *)sums.high + high_offset % CIPHER_BLOCK_BYTES);
    for (size_t i = 0; i < count; i++) {
        uint32_t sum = low[i] + low_sums[i];
        high[i] += high_sums[i] + carries[i] + (sum < low_sums[i]);
        low[i] = sum;
    }
}

/* Writes the keystream, in whole steps, from the cipher block at `offset` until `offset + size`. */
AES_NI static void write_keystream(__m128i *output, const Mask *mask, uint32_t chunk_index, size_t offset, size_t size) {
    const __m128i byte_swap = _mm_set_epi32(0x0C0D0E0F, 0x08090A0B, 0x04050607, 0x00010203);
    __m128i counter = _mm_set_epi32(FIRST_COUNTER + offset / CIPHER_BLOCK_BYTES, chunk_index, 0, 0);
    for (size_t first = 0; first * CIPHER_BLOCK_BYTES < offset % CIPHER_BLOCK_BYTES + size; first += STEP_VECTOR_COUNT) {
        __m128i blocks[STEP_VECTOR_COUNT];
        UNROLL for (int i = 0; i < STEP_VECTOR_COUNT; i++) {
            blocks[i] = _mm_xor_si128(_mm_shuffle_epi8(counter, byte_swap), mask->round_keys[0]);
            counter = _mm_add_epi32(counter, _mm_set_epi32(1, 0, 0, 0));
        }
        UNROLL for (int round = 1; round < ROUND_KEY_COUNT - 1; round++)
            UNROLL for (int i = 0; i < STEP_VECTOR_COUNT; i++)
                blocks[i] = _mm_aesenc_si128(blocks[i], mask->round_keys[round]);
        UNROLL for (int i = 0; i < STEP_VECTOR_COUNT; i++)
            output[first + i] = _mm_aesenclast_si128(blocks[i], mask->round_keys[ROUND_KEY_COUNT - 1]);
    }
}

/* `write_keystream` with two cipher blocks per vector, which is twice as fast on Zen 3. */
__attribute__((target("aes,vaes,avx2"))) static void write_keystream_with_vaes(
    __m128i *output, const Mask *mask, uint32_t chunk_index, size_t offset, size_t size
) {
    const __m256i byte_swap = _mm256_broadcastsi128_si256(_mm_set_epi32(0x0C0D0E0F, 0x08090A0B, 0x04050607, 0x00010203));
    uint32_t first_counter = FIRST_COUNTER + offset / CIPHER_BLOCK_BYTES;
    __m256i counters = _mm256_set_epi32(first_counter + 1, chunk_index, 0, 0, first_counter, chunk_index, 0, 0);
    for (size_t first = 0; first * CIPHER_BLOCK_BYTES < offset % CIPHER_BLOCK_BYTES + size; first += 2 * STEP_VECTOR_COUNT) {
        __m256i blocks[STEP_VECTOR_COUNT], round_key = _mm256_broadcastsi128_si256(mask->round_keys[0]);
        UNROLL for (int i = 0; i < STEP_VECTOR_COUNT; i++) {
            blocks[i] = _mm256_shuffle_epi8(counters, byte_swap) ^ round_key;
            counters = _mm256_add_epi32(counters, _mm256_set_epi32(2, 0, 0, 0, 2, 0, 0, 0));
        }
        _Pragma("GCC unroll 1") for (int round = 1; round < ROUND_KEY_COUNT - 1; round++) {
            round_key = _mm256_broadcastsi128_si256(mask->round_keys[round]);
            UNROLL for (int i = 0; i < STEP_VECTOR_COUNT; i++) blocks[i] = _mm256_aesenc_epi128(blocks[i], round_key);
        }
        round_key = _mm256_broadcastsi128_si256(mask->round_keys[ROUND_KEY_COUNT - 1]);
        UNROLL for (int i = 0; i < STEP_VECTOR_COUNT; i++)
            _mm256_storeu_si256((__m256i *)(output + first) + i, _mm256_aesenclast_epi128(blocks[i], round_key));
    }
}

/* `mask_tile` without AVX-512. */
AES_NI static void mask_tile_with_avx2(
    uint8_t *payload, size_t low_offset, size_t high_offset, size_t count, uint32_t chunk_index, const Mask *masks,
    size_t mask_count, int uses_vaes
) {
    __auto_type write_blocks = uses_vaes ? write_keystream_with_vaes : write_keystream;
    _Alignas(32) __m128i low_blocks[4 * TILE_LANE_COUNT / CIPHER_BLOCK_BYTES];
    _Alignas(32) __m128i high_blocks[2 * TILE_LANE_COUNT / CIPHER_BLOCK_BYTES + 2 * STEP_VECTOR_COUNT];
    Uint32 *restrict low = (Uint32 *)(payload + low_offset);
    Uint16 *restrict high = (Uint16 *)(payload + high_offset);
    const Uint32 *low_terms = (const Uint32 *)low_blocks;
    const Uint16 *high_terms = (const Uint16 *)((const uint8_t *)high_blocks + high_offset % CIPHER_BLOCK_BYTES);
    for (const Mask *mask = masks; mask < masks + mask_count; mask++) {
        write_blocks(low_blocks, mask, chunk_index, low_offset, 4 * count);
        write_blocks(high_blocks, mask, chunk_index, high_offset, 2 * count);
        /* Subtracting a term is adding it to the complement, and taking the complement again. */
        uint32_t flip = mask->is_added ? 0 : UINT32_MAX;
        for (size_t i = 0; i < count; i++) {
            uint32_t sum = (low[i] ^ flip) + low_terms[i];
            high[i] = ((high[i] ^ flip) + high_terms[i] + (sum < low_terms[i])) ^ flip;
            low[i] = sum ^ flip;
        }
    }
}

/* Adds or subtracts the keystream of each of the `count` seeds. `vector_bits` is the width of the AES instructions. */
void add_keystreams(
    uint8_t *payload, size_t size, uint32_t chunk_index, const uint8_t *seeds, const uint8_t *is_added, size_t count,
    int vector_bits
) {
    Mask masks[MAX_PASS_MASK_COUNT];
    size_t lane_count = size / PAYLOAD_LANE_BYTES;
    for (size_t first = 0; first < count; first += MAX_PASS_MASK_COUNT) {
        size_t mask_count = count - first < MAX_PASS_MASK_COUNT ? count - first : MAX_PASS_MASK_COUNT;
        for (size_t i = 0; i < mask_count; i++) {
            expand_key(masks[i].round_keys, seeds + (first + i) * SEED_BYTES);
            masks[i].is_added = is_added[first + i];
        }
        for (size_t lane = 0; lane < lane_count; lane += TILE_LANE_COUNT) {
            size_t tile_count = lane_count - lane < TILE_LANE_COUNT ? lane_count - lane : TILE_LANE_COUNT;
            size_t low = 4 * lane, high = 4 * lane_count + 2 * lane;
            if (vector_bits == 512) mask_tile(payload, low, high, tile_count, chunk_index, masks, mask_count);
            else mask_tile_with_avx2(payload, low, high, tile_count, chunk_index, masks, mask_count, vector_bits == 256);
        }
    }
}
#endif
