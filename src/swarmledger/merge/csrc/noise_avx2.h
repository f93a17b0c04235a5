/* expand_noise of noise.h for a whole tile with AVX2, with one block in each lane. It gives the same words. */
#include <immintrin.h>

#define AVX2 __attribute__((target("avx2")))
#define UNROLL _Pragma("GCC unroll 16")

typedef uint32_t Words __attribute__((vector_size(32), aligned(1), may_alias));

/* A rotation by whole bytes is one shuffle. */
AVX2 INLINE Words rotate_words(Words words, int count) {
    if (count % 8) return words >> count | words << (32 - count);
    Words order = (Words){0, 4, 8, 12, 0, 4, 8, 12} * 0x01010101u + (count == 8 ? 0x00030201u : 0x01000302u);
    return (Words)_mm256_shuffle_epi8((__m256i)words, (__m256i)order);
}

/* Writes lane i of the eight `rows` to `output[2 * i]`. */
AVX2 INLINE void store_transposed(Words *output, const Words *rows) {
    __m256i pairs[8], fours[8];
    UNROLL for (int i = 0; i < 8; i += 2) {
        pairs[i] = _mm256_unpacklo_epi32((__m256i)rows[i], (__m256i)rows[i + 1]);
        pairs[i + 1] = _mm256_unpackhi_epi32((__m256i)rows[i], (__m256i)rows[i + 1]);
    }
    UNROLL for (int i = 0; i < 8; i += 2) {
        int first = i / 4 * 4 + i % 4 / 2;
        fours[i] = _mm256_unpacklo_epi64(pairs[first], pairs[first + 2]);
        fours[i + 1] = _mm256_unpackhi_epi64(pairs[first], pairs[first + 2]);
    }
    UNROLL for (int i = 0; i < 4; i++) {
        output[2 * i] = (Words)_mm256_permute2x128_si256(fours[i], fours[i + 4], 0x20);
        output[2 * i + 8] = (Words)_mm256_permute2x128_si256(fours[i], fours[i + 4], 0x31);
    }
}

AVX2 static void expand_noise_avx2(int32_t *restrict noise, const Uint32 *key, uint32_t first_word) {
    const Words zeros = {0}, key_words[4] = {zeros + key[0], zeros + key[1], zeros + key[2], zeros + key[3]};
    for (int offset = 0; offset < NOISE_TILE_WORD_COUNT; offset += 8 * NOISE_BLOCK_WORD_COUNT) {
        Words state[16];
        int word_indices[16], permuted[16];
        UNROLL for (int i = 0; i < 16; i++) state[i] = zeros + NOISE_INITIAL_WORDS[i % 8], word_indices[i] = i;
        state[12] = (Words){0, 1, 2, 3, 4, 5, 6, 7} + (first_word + offset) / NOISE_BLOCK_WORD_COUNT, state[13] = zeros;
        state[14] = zeros + (uint32_t)NOISE_KEY_BYTES, state[15] = zeros + (uint32_t)NOISE_BLOCK_FLAGS;
        UNROLL for (int round = 0; round < NOISE_ROUND_COUNT; round++) {
            UNROLL for (int step = 0; step < 16; step++) {
                int a = step % 4, half = step / 4 % 2, slope = step / 8, index = word_indices[8 * slope + 2 * a + half];
                int b = 4 + (a + slope) % 4, c = 8 + (a + 2 * slope) % 4, d = 12 + (a + 3 * slope) % 4;
                /* The message's other words are 0. */
                if (index < 4) state[a] += key_words[index];
                state[a] += state[b], state[d] = rotate_words(state[d] ^ state[a], half ? 8 : 16);
                state[c] += state[d], state[b] = rotate_words(state[b] ^ state[c], half ? 7 : 12);
            }
            UNROLL for (int i = 0; i < 16; i++) permuted[i] = word_indices[NOISE_WORD_PERMUTATION[i]];
            UNROLL for (int i = 0; i < 16; i++) word_indices[i] = permuted[i];
        }
        UNROLL for (int i = 0; i < 8; i++) state[i] ^= state[8 + i], state[8 + i] ^= NOISE_INITIAL_WORDS[i];
        store_transposed((Words *)(noise + offset), state);
        store_transposed((Words *)(noise + offset) + 1, state + 8);
    }
}
