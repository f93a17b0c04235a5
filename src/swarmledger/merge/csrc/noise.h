/* The extended output of BLAKE3 for an input of NOISE_KEY_BYTES, which is the noise of a matrix's dither.
 *
 * The `blake3` package gives the same bytes, but clears its result while it holds the GIL.
 */
#include "kernels.h"

enum { NOISE_BLOCK_WORD_COUNT = 16, NOISE_TILE_WORD_COUNT = 1024, NOISE_ROUND_COUNT = 7, NOISE_BLOCK_FLAGS = 11 };

static const uint32_t NOISE_INITIAL_WORDS[8] = {
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
};
static const int NOISE_WORD_PERMUTATION[16] = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};

/* With AVX-512, the compiler's own vectors are faster. Tests define NO_AVX512 to check the version for AVX2. */
#ifdef HAS_AVX2_DISPATCH
#include "noise_avx2.h"
#ifdef NO_AVX512
#define USES_AVX2_NOISE __builtin_cpu_supports("avx2")
#else
#define USES_AVX2_NOISE (__builtin_cpu_supports("avx2") && !__builtin_cpu_supports("avx512f"))
#endif
#endif

INLINE void mix_words(uint32_t *state, int a, int b, int c, int d, uint32_t word, int first_shift, int second_shift) {
    state[a] += state[b] + word;
    state[d] ^= state[a], state[d] = state[d] >> first_shift | state[d] << (32 - first_shift);
    state[c] += state[d];
    state[b] ^= state[c], state[b] = state[b] >> second_shift | state[b] << (32 - second_shift);
}

/* Writes the words from `first_word` on, a multiple of NOISE_BLOCK_WORD_COUNT, in whole blocks until `count`. */
INLINE void expand_noise(int32_t *restrict noise, const Uint32 *key, uint32_t first_word, int count) {
#ifdef HAS_AVX2_DISPATCH
    if (count == NOISE_TILE_WORD_COUNT && USES_AVX2_NOISE) return expand_noise_avx2(noise, key, first_word);
#endif
    uint32_t words[NOISE_ROUND_COUNT][16] = {{key[0], key[1], key[2], key[3]}};
    for (int round = 1; round < NOISE_ROUND_COUNT; round++)
        for (int i = 0; i < 16; i++) words[round][i] = words[round - 1][NOISE_WORD_PERMUTATION[i]];
    /* The compiler vectorizes this loop, because the inner ones are unrolled. */
    for (int block = 0; block < (count + NOISE_BLOCK_WORD_COUNT - 1) / NOISE_BLOCK_WORD_COUNT; block++) {
        uint32_t state[16];
        _Pragma("GCC unroll 12") for (int i = 0; i < 12; i++) state[i] = NOISE_INITIAL_WORDS[i % 8];
        state[12] = first_word / NOISE_BLOCK_WORD_COUNT + block, state[13] = 0;
        state[14] = NOISE_KEY_BYTES, state[15] = NOISE_BLOCK_FLAGS;
        _Pragma("GCC unroll 56") for (int step = 0; step < 8 * NOISE_ROUND_COUNT; step++) {
            int a = step % 4, slope = step / 4 % 2;
            int b = 4 + (a + slope) % 4, c = 8 + (a + 2 * slope) % 4, d = 12 + (a + 3 * slope) % 4;
            mix_words(state, a, b, c, d, words[step / 8][step % 8 * 2], 16, 12);
            mix_words(state, a, b, c, d, words[step / 8][step % 8 * 2 + 1], 8, 7);
        }
        _Pragma("GCC unroll 8") for (int i = 0; i < 8; i++) {
            noise[16 * block + i] = (int32_t)(state[i] ^ state[8 + i]);
            noise[16 * block + 8 + i] = (int32_t)(state[8 + i] ^ NOISE_INITIAL_WORDS[i]);
        }
    }
}
