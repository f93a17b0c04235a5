/* Unkeyed BLAKE3 with AVX-512 or AVX2, which compress 16 or 8 leaves or parents at once, one in each vector lane.
 *
 * It exists because the `blake3` package takes the GIL again after each buffer. See journal/critical-path.md.
 */
#include "batch.h"

#ifdef HAS_VECTOR_KERNELS
#include <immintrin.h>

#define INLINE static inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 16")

enum { BLOCK_BYTES = 64, LEAF_BYTES = 1024, NODE_BYTES = 32, ROUND_COUNT = 7 };
enum { LEAF_START = 1, LEAF_END = 2, PARENT = 4, ROOT = 8 };

static const uint32_t INITIAL_WORDS[8] = {
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
};
static const int WORD_PERMUTATION[16] = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};

/* Adjacent inputs of `size` bytes each. The memory of each is padded to whole blocks. */
typedef struct {
    const uint8_t *data;
    size_t count, size;
    uint32_t first_counter, counter_step;
    uint32_t first_flags, last_flags;
} Inputs;

#define LANE_COUNT 16
#define TARGET __attribute__((target("avx512f")))
#define NAME(name) name##_avx512
typedef uint32_t Words_avx512 __attribute__((vector_size(64)));

/* Four perfect shuffles of the rows transpose a 16 x 16 matrix. */
TARGET INLINE void transpose_words_avx512(Words_avx512 *rows) {
    const __m512i low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    const __m512i high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    UNROLL for (int stage = 0; stage < 4; stage++) {
        __m512i shuffled[16];
        UNROLL for (int i = 0; i < 8; i++) {
            shuffled[2 * i] = _mm512_permutex2var_epi32((__m512i)rows[i], low, (__m512i)rows[i + 8]);
            shuffled[2 * i + 1] = _mm512_permutex2var_epi32((__m512i)rows[i], high, (__m512i)rows[i + 8]);
        }
        UNROLL for (int i = 0; i < 16; i++) rows[i] = (Words_avx512)shuffled[i];
    }
}

TARGET INLINE Words_avx512 rotate_words_avx512(Words_avx512 words, int count) {
    return words >> count | words << (32 - count);
}

#include "digest_lanes.h"

#define LANE_COUNT 8
#define TARGET __attribute__((target("avx2")))
#define NAME(name) name##_avx2
typedef uint32_t Words_avx2 __attribute__((vector_size(32)));

/* Interleaves words, then pairs of words, then halves. */
TARGET INLINE void transpose_words_avx2(Words_avx2 *rows) {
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
        rows[i] = (Words_avx2)_mm256_permute2x128_si256(fours[i], fours[i + 4], 0x20);
        rows[i + 4] = (Words_avx2)_mm256_permute2x128_si256(fours[i], fours[i + 4], 0x31);
    }
}

/* A rotation by whole bytes is one shuffle. */
TARGET INLINE Words_avx2 rotate_words_avx2(Words_avx2 words, int count) {
    if (count % 8) return words >> count | words << (32 - count);
    Words_avx2 order = (Words_avx2){0, 4, 8, 12, 0, 4, 8, 12} * 0x01010101u + (count == 8 ? 0x00030201u : 0x01000302u);
    return (Words_avx2)_mm256_shuffle_epi8((__m256i)words, (__m256i)order);
}

#include "digest_lanes.h"

/* Compresses any number of inputs, one vector of them at a time. Tests define NO_AVX512 to check the other version. */
static void compress_level(uint8_t *nodes, Inputs inputs) {
#ifdef NO_AVX512
    size_t lane_count = 8;
#else
    size_t lane_count = __builtin_cpu_supports("avx512f") ? 16 : 8;
#endif
    for (size_t index = 0; index < inputs.count; index += lane_count) {
        Inputs group = inputs;
        group.data += index * inputs.size;
        group.count = inputs.count - index < lane_count ? inputs.count - index : lane_count;
        group.first_counter += index * inputs.counter_step;
        (lane_count == 16 ? compress_inputs_avx512 : compress_inputs_avx2)(nodes + index * NODE_BYTES, group);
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
