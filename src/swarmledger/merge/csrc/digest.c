/* Unkeyed BLAKE3 with AVX-512, which compresses 16 leaves or 16 parents at once, one in each vector lane.
 *
 * It exists because the `blake3` package takes the GIL again after each buffer. See journal/critical-path.md.
 */
#include "batch.h"

#ifdef HAS_VECTOR_KERNELS
#include <immintrin.h>

#define AVX512 __attribute__((target("avx512f")))
#define INLINE static inline __attribute__((always_inline)) AVX512
#define UNROLL _Pragma("GCC unroll 16")

enum { LANE_COUNT = 16, BLOCK_BYTES = 64, LEAF_BYTES = 1024, NODE_BYTES = 32, ROUND_COUNT = 7 };
enum { LEAF_START = 1, LEAF_END = 2, PARENT = 4, ROOT = 8 };

static const uint32_t INITIAL_WORDS[8] = {
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
};
static const int WORD_PERMUTATION[16] = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};

/* Up to LANE_COUNT adjacent inputs of `size` bytes each. The memory of each is padded to whole blocks. */
typedef struct {
    const uint8_t *data;
    size_t count, size;
    uint32_t first_counter, counter_step;
    uint32_t first_flags, last_flags;
} Inputs;

/* Four perfect shuffles of the rows transpose a 16 x 16 matrix. */
INLINE void transpose_words(__m512i *rows) {
    const __m512i low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    const __m512i high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    UNROLL for (int stage = 0; stage < 4; stage++) {
        __m512i shuffled[16];
        UNROLL for (int i = 0; i < 8; i++) {
            shuffled[2 * i] = _mm512_permutex2var_epi32(rows[i], low, rows[i + 8]);
            shuffled[2 * i + 1] = _mm512_permutex2var_epi32(rows[i], high, rows[i + 8]);
        }
        UNROLL for (int i = 0; i < 16; i++) rows[i] = shuffled[i];
    }
}

/* Half of the function G, on the four columns (`slope` 0) or diagonals (1). `half` selects the words and rotations. */
INLINE void mix_state(__m512i *state, const __m512i *words, int slope, int half) {
    UNROLL for (int a = 0; a < 4; a++) {
        int b = 4 + (a + slope) % 4, c = 8 + (a + 2 * slope) % 4, d = 12 + (a + 3 * slope) % 4;
        state[a] = _mm512_add_epi32(_mm512_add_epi32(state[a], words[8 * slope + 2 * a + half]), state[b]);
        state[d] = _mm512_xor_si512(state[d], state[a]);
        state[d] = half ? _mm512_ror_epi32(state[d], 8) : _mm512_ror_epi32(state[d], 16);
        state[c] = _mm512_add_epi32(state[c], state[d]);
        state[b] = _mm512_xor_si512(state[b], state[c]);
        state[b] = half ? _mm512_ror_epi32(state[b], 7) : _mm512_ror_epi32(state[b], 12);
    }
}

INLINE void run_rounds(__m512i *state, __m512i *words) {
    UNROLL for (int round = 0; round < ROUND_COUNT; round++) {
        __m512i permuted[16];
        UNROLL for (int step = 0; step < 4; step++) mix_state(state, words, step / 2, step % 2);
        UNROLL for (int i = 0; i < 16; i++) permuted[i] = words[WORD_PERMUTATION[i]];
        UNROLL for (int i = 0; i < 16; i++) words[i] = permuted[i];
    }
}

/* Writes each input's chaining value to `nodes`, after its last read of the inputs. */
AVX512 static void compress_inputs(uint8_t *nodes, Inputs inputs) {
    const __m512i lanes = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    __m512i state[16], words[16];
    const uint8_t *starts[LANE_COUNT];
    for (size_t i = 0; i < LANE_COUNT; i++) starts[i] = inputs.data + (i < inputs.count ? i : 0) * inputs.size;
    __m512i counters = _mm512_mullo_epi32(lanes, _mm512_set1_epi32(inputs.counter_step));
    counters = _mm512_add_epi32(counters, _mm512_set1_epi32(inputs.first_counter));
    UNROLL for (int i = 0; i < 8; i++) state[i] = _mm512_set1_epi32(INITIAL_WORDS[i]);
    for (size_t offset = 0; offset == 0 || offset < inputs.size; offset += BLOCK_BYTES) {
        int is_last = offset + BLOCK_BYTES >= inputs.size;
        UNROLL for (int i = 0; i < LANE_COUNT; i++) {
            words[i] = _mm512_loadu_si512(starts[i] + offset);
            __builtin_prefetch((const void *)((uintptr_t)inputs.data + LANE_COUNT * (LEAF_BYTES + offset) + 64 * i));
        }
        transpose_words(words);
        UNROLL for (int i = 0; i < 4; i++) state[8 + i] = _mm512_set1_epi32(INITIAL_WORDS[i]);
        state[12] = counters;
        state[13] = _mm512_setzero_si512();
        state[14] = _mm512_set1_epi32(is_last ? inputs.size - offset : BLOCK_BYTES);
        state[15] = _mm512_set1_epi32((offset ? 0 : inputs.first_flags) | (is_last ? inputs.last_flags : 0));
        run_rounds(state, words);
        UNROLL for (int i = 0; i < 8; i++) state[i] = _mm512_xor_si512(state[i], state[8 + i]);
    }
    UNROLL for (int i = 0; i < 16; i++) words[i] = state[i % 8];
    transpose_words(words);
    UNROLL for (size_t i = 0; i < LANE_COUNT; i++)
        if (i < inputs.count) _mm256_storeu_si256((__m256i *)(nodes + i * NODE_BYTES), _mm512_castsi512_si256(words[i]));
}

/* Compresses any number of inputs, LANE_COUNT at a time. */
static void compress_level(uint8_t *nodes, Inputs inputs) {
    for (size_t index = 0; index < inputs.count; index += LANE_COUNT) {
        Inputs group = inputs;
        group.data += index * inputs.size;
        group.count = inputs.count - index < LANE_COUNT ? inputs.count - index : LANE_COUNT;
        group.first_counter += index * inputs.counter_step;
        compress_inputs(nodes + index * NODE_BYTES, group);
    }
}

/* `size` is below 2^42, so that a leaf's counter has 32 bits. */
void compute_digest(uint8_t *digest, const uint8_t *data, size_t size, uint8_t *nodes) {
    size_t count = size / LEAF_BYTES, remainder = size % LEAF_BYTES;
    uint32_t last_flags = LEAF_END | (size <= LEAF_BYTES ? ROOT : 0);
    compress_level(nodes, (Inputs){data, count, LEAF_BYTES, 0, 1, LEAF_START, last_flags});
    if (remainder || !size) {
        uint8_t padded[LEAF_BYTES] = {0};
        if (remainder) memcpy(padded, data + count * LEAF_BYTES, remainder);
        compress_level(nodes + count * NODE_BYTES, (Inputs){padded, 1, remainder, count, 0, LEAF_START, last_flags});
        count++;
    }
    /* Pairing from the left, with an odd node passed up unchanged, gives the specified tree. */
    for (; count > 1; count = (count + 1) / 2) {
        compress_level(nodes, (Inputs){nodes, count / 2, 2 * NODE_BYTES, 0, 0, PARENT, count == 2 ? ROOT : 0});
        if (count % 2) memcpy(nodes + count / 2 * NODE_BYTES, nodes + (count - 1) * NODE_BYTES, NODE_BYTES);
    }
    memcpy(digest, nodes, DIGEST_BYTES);
}
#endif
