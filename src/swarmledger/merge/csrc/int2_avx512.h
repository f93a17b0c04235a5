/* encode_values and decode_values of int2.c for a whole block, which stays in 16 registers. The bits are the same. */
#include <immintrin.h>

#define AVX512 __attribute__((target("avx512f")))
#define FOR_EACH_ROW(row) _Pragma("GCC unroll 16") for (int row = 0; row < ROW_COUNT; row++)

enum { LANE_COUNT = 16, ROW_COUNT = INT2_BLOCK_SIZE / LANE_COUNT };

/* Subtracts `value` in the lanes of `negated`. The product is exact, so fusing it changes no bit. */
AVX512 INLINE __m512 add_partner(__m512 value, __m512 partner, __mmask16 negated) {
    return _mm512_fmadd_ps(value, _mm512_mask_blend_ps(negated, _mm512_set1_ps(1), _mm512_set1_ps(-1)), partner);
}

AVX512 INLINE void transform_rows(__m512 *rows) {
    FOR_EACH_ROW(row) rows[row] = add_partner(rows[row], _mm512_permute_ps(rows[row], 0xB1), 0xAAAA);
    FOR_EACH_ROW(row) rows[row] = add_partner(rows[row], _mm512_permute_ps(rows[row], 0x4E), 0xCCCC);
    FOR_EACH_ROW(row) rows[row] = add_partner(rows[row], _mm512_shuffle_f32x4(rows[row], rows[row], 0xB1), 0xF0F0);
    FOR_EACH_ROW(row) rows[row] = add_partner(rows[row], _mm512_shuffle_f32x4(rows[row], rows[row], 0x4E), 0xFF00);
#pragma GCC unroll 4
    for (int stage = 0; stage < 4; stage++) {
        FOR_EACH_ROW(row) {
            if (row >> stage & 1) continue;
            __m512 first = rows[row], second = rows[row + (1 << stage)];
            rows[row] = first + second, rows[row + (1 << stage)] = first - second;
        }
    }
}

AVX512 INLINE void multiply_row_signs(__m512 *rows, __m512i sign_words, int pass) {
    enum { A_AND_B_OR_C = 0xEA };
    __m512i norm = (__m512i)_mm512_set1_ps(1.0f / LANE_COUNT), sign_bit = _mm512_set1_epi32(INT32_MIN);
    FOR_EACH_ROW(row) {
        __m512i shifted = _mm512_slli_epi32(sign_words, 31 - 16 * pass - row);
        rows[row] *= (__m512)_mm512_ternarylogic_epi32(shifted, sign_bit, norm, A_AND_B_OR_C);
    }
}

AVX512 INLINE __m512i load_sign_words(Int2Block block) {
    _Alignas(64) uint32_t words[SIGN_WORD_COUNT];
    hash_sign_words(words, block);
    return _mm512_load_si512(words);
}

AVX512 INLINE float fold_rows(__m512 *rows) {
#pragma GCC unroll 4
    for (int stage = 3; stage >= 0; stage--)
        FOR_EACH_ROW(row) if (row < 1 << stage) rows[row] += rows[row + (1 << stage)];
    __m512 sums = rows[0] + _mm512_shuffle_f32x4(rows[0], rows[0], 0x4E);
    sums += _mm512_shuffle_f32x4(sums, sums, 0xB1);
    sums += _mm512_permute_ps(sums, 0x4E);
    return sums[0] + sums[1];
}

AVX512 static double encode_values_avx512(uint8_t *output, const double *differences, double factor, Int2Block block) {
    __m512 rows[ROW_COUNT], terms[ROW_COUNT];
    __m512i sign_words = load_sign_words(block), words = _mm512_setzero_si512();
    FOR_EACH_ROW(row) {
        __m256 low = _mm512_cvtpd_ps(_mm512_loadu_pd(differences + row * LANE_COUNT) * factor);
        __m256 high = _mm512_cvtpd_ps(_mm512_loadu_pd(differences + row * LANE_COUNT + LANE_COUNT / 2) * factor);
        rows[row] = (__m512)_mm512_insertf64x4(_mm512_castpd256_pd512((__m256d)low), (__m256d)high, 1);
    }
#pragma GCC unroll 2
    for (int pass = 0; pass < ROTATION_COUNT; pass++) multiply_row_signs(rows, sign_words, pass), transform_rows(rows);
    FOR_EACH_ROW(row) terms[row] = rows[row] * rows[row];
    float energy = fold_rows(terms);
    __m512 threshold = _mm512_set1_ps(energy * SQUARED_THRESHOLD / INT2_BLOCK_SIZE);
    FOR_EACH_ROW(row) {
        __mmask16 is_large = _mm512_cmp_ps_mask(rows[row] * rows[row], threshold, _CMP_GT_OQ);
        __mmask16 is_negative = _mm512_cmp_ps_mask(rows[row], _mm512_setzero_ps(), _CMP_LT_OQ);
        __m512 levels = _mm512_mask_blend_ps(is_large, _mm512_set1_ps(SMALL_LEVEL), _mm512_set1_ps(LARGE_LEVEL));
        terms[row] = _mm512_abs_ps(rows[row]) * levels;
        words = _mm512_mask_or_epi32(words, is_large, words, _mm512_set1_epi32((int)(1u << 2 * row)));
        words = _mm512_mask_or_epi32(words, is_negative, words, _mm512_set1_epi32((int)(2u << 2 * row)));
    }
    _mm512_storeu_si512(output, words);
    return (double)energy / (double)fold_rows(terms);
}

AVX512 static void decode_values_avx512(double *differences, const uint8_t *input, double scale, Int2Block block) {
    __m512 rows[ROW_COUNT], levels = _mm512_setr4_ps(SMALL_LEVEL, LARGE_LEVEL, -SMALL_LEVEL, -LARGE_LEVEL);
    __m512i sign_words = load_sign_words(block), words = _mm512_loadu_si512(input);
    FOR_EACH_ROW(row) rows[row] = _mm512_permutevar_ps(levels, _mm512_srli_epi32(words, 2 * row));
#pragma GCC unroll 2
    for (int pass = ROTATION_COUNT - 1; pass >= 0; pass--)
        transform_rows(rows), multiply_row_signs(rows, sign_words, pass);
    FOR_EACH_ROW(row) {
        __m256 low = _mm512_castps512_ps256(rows[row]), high = (__m256)_mm512_extractf64x4_pd((__m512d)rows[row], 1);
        _mm512_storeu_pd(differences + row * LANE_COUNT, _mm512_cvtps_pd(low) * scale);
        _mm512_storeu_pd(differences + row * LANE_COUNT + LANE_COUNT / 2, _mm512_cvtps_pd(high) * scale);
    }
}
