/* decode_values of int2.c for a whole block with AVX2, in 16-bit integers. It gives the same values. */
#include <immintrin.h>

#define AVX2 __attribute__((target("avx2")))
#define UNROLL _Pragma("GCC unroll 16")

/* The stages of strides 1 to `count` / 2, on `count` vectors. */
#define TRANSFORM_VECTORS(vectors, count, add, subtract)                                      \
    UNROLL for (int stage = 0; stage < __builtin_ctz(count); stage++)                         \
        UNROLL for (int i = 0; i < (count); i++) {                                            \
            if (i >> stage & 1) continue;                                                     \
            __m256i first = vectors[i], second = vectors[i + (1 << stage)];                   \
            vectors[i] = add(first, second), vectors[i + (1 << stage)] = subtract(first, second); \
        }

/* The four stages within a row of 16 values. */
AVX2 INLINE __m256i transform_integer_lanes(__m256i v) {
    const __m256i swap = _mm256_setr_epi32(
        0x01000302, 0x05040706, 0x09080B0A, 0x0D0C0F0E, 0x01000302, 0x05040706, 0x09080B0A, 0x0D0C0F0E
    );
    const int64_t plus = 0x0001000100010001;
    v = _mm256_add_epi16(_mm256_sign_epi16(v, _mm256_set1_epi32(-0xFFFF)), _mm256_shuffle_epi8(v, swap));
    v = _mm256_add_epi16(_mm256_sign_epi16(v, _mm256_set1_epi64x(-0xFFFEFFFFll)), _mm256_shuffle_epi32(v, 0xB1));
    v = _mm256_add_epi16(_mm256_sign_epi16(v, _mm256_setr_epi64x(plus, -1, plus, -1)), _mm256_shuffle_epi32(v, 0x4E));
    return _mm256_add_epi16(
        _mm256_sign_epi16(v, _mm256_setr_epi64x(plus, plus, -1, -1)), _mm256_permute2x128_si256(v, v, 1)
    );
}

/* Returns the low or the high 16 bits of each of 16 words. */
AVX2 INLINE __m256i load_half_words(const void *words, int is_high) {
    __m256i parts[2];
    UNROLL for (int i = 0; i < 2; i++) {
        __m256i part = _mm256_loadu_si256((const __m256i *)words + i);
        parts[i] = _mm256_srli_epi32(is_high ? part : _mm256_slli_epi32(part, 16), 16);
    }
    return _mm256_permute4x64_epi64(_mm256_packus_epi32(parts[0], parts[1]), 0xD8);
}

/* Without the norms, every value is an integer that a float holds exactly, so the order of the stages has no effect.
 * The levels have a norm of at most 160, and 15 stages raise it to 28,964. Only the last stage needs 32 bits.
 */
AVX2 static void decode_values_avx2(double *differences, const uint8_t *input, double scale, Int2Block block) {
    _Alignas(64) uint32_t sign_words[SIGN_WORD_COUNT];
    hash_sign_words(sign_words, block);
    const int8_t level_bytes[] = {SMALL_LEVEL, LARGE_LEVEL, -SMALL_LEVEL, -LARGE_LEVEL};
    const __m256i levels = _mm256_set1_epi32(*(const Int32 *)level_bytes);
    __m256i rows[2][8], signs = load_half_words(sign_words, 1);
    UNROLL for (int half = 0; half < 2; half++) {
        __m256i codes = load_half_words(input, half);
        UNROLL for (int i = 0; i < 8; i++) {
            __m256i shifted = i < 4 ? _mm256_slli_epi16(codes, 8 - 2 * i) : _mm256_srli_epi16(codes, 2 * i - 8);
            __m256i high_levels = _mm256_shuffle_epi8(levels, _mm256_and_si256(shifted, _mm256_set1_epi16(0x0300)));
            rows[half][i] = transform_integer_lanes(_mm256_srai_epi16(high_levels, 8));
        }
        TRANSFORM_VECTORS(rows[half], 8, _mm256_add_epi16, _mm256_sub_epi16)
    }
    UNROLL for (int row = 0; row < 8; row++) {
        __m256i pair[2] = {rows[0][row], rows[1][row]};
        TRANSFORM_VECTORS(pair, 2, _mm256_add_epi16, _mm256_sub_epi16)
        UNROLL for (int half = 0; half < 2; half++) {
            __m256i row_signs = _mm256_or_si256(_mm256_slli_epi16(signs, 15 - 8 * half - row), _mm256_set1_epi16(1));
            rows[half][row] = transform_integer_lanes(_mm256_sign_epi16(pair[half], row_signs));
        }
    }
    UNROLL for (int half = 0; half < 2; half++) TRANSFORM_VECTORS(rows[half], 8, _mm256_add_epi16, _mm256_sub_epi16)
    scale /= INT2_BLOCK_SIZE;
    UNROLL for (int row = 0; row < 8; row++)
        UNROLL for (int side = 0; side < 2; side++) {
            __m256i pair[2];
            UNROLL for (int half = 0; half < 2; half++)
                pair[half] = _mm256_cvtepi16_epi32(((__m128i *)&rows[half][row])[side]);
            TRANSFORM_VECTORS(pair, 2, _mm256_add_epi32, _mm256_sub_epi32)
            UNROLL for (int half = 0; half < 2; half++) {
                __m256i row_signs = _mm256_slli_epi32(((const __m256i *)sign_words)[side], 31 - 8 * half - row);
                __m256i values = _mm256_sign_epi32(pair[half], _mm256_or_si256(row_signs, _mm256_set1_epi32(1)));
                double *output = differences + 16 * (8 * half + row) + 8 * side;
                _mm256_storeu_pd(output, _mm256_cvtepi32_pd(_mm256_castsi256_si128(values)) * scale);
                _mm256_storeu_pd(output + 4, _mm256_cvtepi32_pd(_mm256_extracti128_si256(values, 1)) * scale);
            }
        }
}
