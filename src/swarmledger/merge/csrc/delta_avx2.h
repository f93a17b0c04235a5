/* `encode_block` of delta.c for a whole block of 16-bit elements, in 16-bit lanes. It writes the same bits. */
#define AVX2_INLINE INLINE __attribute__((target("avx2,bmi2")))

enum { WORD_LANE_COUNT = 16, BLOCK_VECTOR_COUNT = BLOCK_SIZE / WORD_LANE_COUNT, GROUP_SIZE = 8 };

/* The concatenated fields of each GROUP_SIZE elements are in the even items. A length above WORD_BITS has no bits. */
typedef struct {
    _Alignas(32) uint64_t bits[2 * BLOCK_SIZE / GROUP_SIZE], lengths[2 * BLOCK_SIZE / GROUP_SIZE];
} Groups;

/* The maximum over a lane's four nibbles of their bit lengths, each of which counts from the lane's lowest bit. */
AVX2_INLINE __m256i get_bit_lengths(__m256i values) {
    const __m256i low_table = _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 1, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4, 4));
    const __m256i high_table = _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 5, 6, 6, 7, 7, 7, 7, 8, 8, 8, 8, 8, 8, 8, 8));
    const __m256i nibble = _mm256_set1_epi8(15);
    __m256i lengths = _mm256_max_epu8(
        _mm256_shuffle_epi8(low_table, values & nibble), _mm256_shuffle_epi8(high_table, _mm256_srli_epi16(values, 4) & nibble)
    );
    __m256i high = _mm256_srli_epi16(lengths, 8);
    high = _mm256_sign_epi16(_mm256_add_epi16(high, _mm256_set1_epi16(8)), high);
    return _mm256_max_epi16(high, lengths & _mm256_set1_epi16(255));
}

/* Returns 2^length - 1 for lengths of up to 15. The table's index for the high byte saturates at 0. */
AVX2_INLINE __m256i create_low_masks(__m256i lengths) {
    const __m256i table = _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 1, 3, 7, 15, 31, 63, 127, -1, -1, -1, -1, -1, -1, -1, -1));
    return _mm256_shuffle_epi8(table, _mm256_subs_epu8(lengths | _mm256_slli_epi16(lengths, 8), _mm256_set1_epi16(8 << 8)));
}

AVX2_INLINE int sum_word_lanes(__m256i values) {
    __m256i pairs = _mm256_madd_epi16(values, _mm256_set1_epi16(1));
    __m128i sums = _mm_add_epi32(_mm256_castsi256_si128(pairs), _mm256_extracti128_si256(pairs, 1));
    sums = _mm_add_epi32(sums, _mm_srli_si128(sums, 8));
    return _mm_cvtsi128_si32(sums) + _mm_extract_epi32(sums, 1);
}

/* `pairs` and `lengths` have 32-bit lanes. */
AVX2_INLINE void join_pairs(Groups *groups, int vector_index, __m256i pairs, __m256i lengths) {
    const __m256i low_half = _mm256_set1_epi64x(UINT32_MAX);
    __m256i bits = (pairs & low_half) | _mm256_sllv_epi64(_mm256_srli_epi64(pairs, 32), lengths & low_half);
    lengths = _mm256_add_epi64(lengths & low_half, _mm256_srli_epi64(lengths, 32));
    ((__m256i *)groups->bits)[vector_index] = bits | _mm256_sllv_epi64(_mm256_bsrli_epi128(bits, 8), lengths);
    ((__m256i *)groups->lengths)[vector_index] = _mm256_add_epi64(lengths, _mm256_bsrli_epi128(lengths, 8));
}

__attribute__((target("avx2,bmi2"))) static void encode_16_bit_block(
    Writers *writers, const uint8_t *data, const uint8_t *base, Format format
) {
    _Alignas(32) uint16_t residuals[BLOCK_SIZE], lengths[BLOCK_SIZE], exponents[BLOCK_SIZE], classes[BLOCK_SIZE];
    const __m256i zeros = {0}, ones = _mm256_set1_epi16(1), low_half = _mm256_set1_epi32(UINT16_MAX);
    __m256i changed_counts = zeros, length_sums = zeros, scale_sums = zeros;
    for (int i = 0; i < BLOCK_VECTOR_COUNT; i++) {
        __m256i bases = _mm256_loadu_si256((const __m256i *)base + i);
        __m256i difference = _mm256_sub_epi16(_mm256_loadu_si256((const __m256i *)data + i), bases);
        __m256i residual = _mm256_slli_epi16(difference, 1) ^ _mm256_srai_epi16(difference, 15);
        __m256i length = get_bit_lengths(residual), is_changed = _mm256_cmpgt_epi16(length, zeros);
        __m256i exponent = _mm256_srli_epi16(bases, format.exponent_shift) & _mm256_set1_epi16(format.exponent_mask);
        ((__m256i *)residuals)[i] = residual, ((__m256i *)lengths)[i] = length, ((__m256i *)exponents)[i] = exponent;
        changed_counts = _mm256_sub_epi16(changed_counts, is_changed);
        length_sums = _mm256_add_epi16(length_sums, length);
        scale_sums = _mm256_add_epi16(scale_sums, _mm256_add_epi16(length, exponent) & is_changed);
    }
    BlockHeader header = write_block_header(
        writers, BLOCK_SIZE, sum_word_lanes(changed_counts), sum_word_lanes(length_sums), sum_word_lanes(scale_sums)
    );
    if (header.mode == UNCHANGED) return;
    const __m256i is_dense = _mm256_set1_epi16(-(header.mode == DENSE)), pair_ones = _mm256_set1_epi32(1);
    Groups class_groups, residual_groups;
    for (int i = 0; i < BLOCK_VECTOR_COUNT; i++) {
        __m256i length = ((__m256i *)lengths)[i], is_written = is_dense | _mm256_cmpgt_epi16(length, zeros);
        __m256i order = _mm256_subs_epu16(_mm256_set1_epi16(header.scale), ((__m256i *)exponents)[i]);
        order = _mm256_min_epi16(order, _mm256_set1_epi16(15));
        __m256i class = _mm256_add_epi16(_mm256_subs_epu16(length, order), ~is_dense & ones) & is_written;
        length = _mm256_max_epi16(_mm256_sub_epi16(length, ones), order) & is_written;
        __m256i residual = ((__m256i *)residuals)[i] & create_low_masks(length);
        ((__m256i *)residuals)[i] = residual, ((__m256i *)lengths)[i] = length, ((__m256i *)classes)[i] = class;
        __m256i pairs = (residual & low_half) | _mm256_sllv_epi32(_mm256_srli_epi32(residual, 16), length & low_half);
        join_pairs(&residual_groups, i, pairs, _mm256_madd_epi16(length, ones));
        __m256i last_bit = _mm256_add_epi32(_mm256_madd_epi16(class, ones), pair_ones);
        pairs = _mm256_sllv_epi32(pair_ones, class & low_half) | _mm256_sllv_epi32(pair_ones, last_bit);
        /* A pair of classes that exceeds its lane makes its group too long. */
        __m256i excess = _mm256_slli_epi32(_mm256_srli_epi32(last_bit, 5), 6);
        join_pairs(&class_groups, i, pairs, _mm256_add_epi32(last_bit | excess, pair_ones));
    }
    /* The compiler keeps these copies in registers, because no store of a byte can change them. */
    BitWriter class_writer = writers->classes, residual_writer = writers->residuals;
    for (int start = 0, i = 0; start < BLOCK_SIZE; start += GROUP_SIZE, i += 2) {
        if (__builtin_expect(class_groups.lengths[i] <= WORD_BITS, 1))
            write_bits(&class_writer, class_groups.bits[i], class_groups.lengths[i]);
        else
            for (int j = start; j < start + GROUP_SIZE; j++) write_bits(&class_writer, 1u << classes[j], classes[j] + 1);
        if (__builtin_expect(residual_groups.lengths[i] <= WORD_BITS, 1))
            write_bits(&residual_writer, residual_groups.bits[i], residual_groups.lengths[i]);
        else
            for (int j = start; j < start + GROUP_SIZE; j++) write_bits(&residual_writer, residuals[j], lengths[j]);
    }
    writers->classes = class_writer, writers->residuals = residual_writer;
}
