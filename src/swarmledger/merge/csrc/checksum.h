/* The checksum of checksums.py, for both modules. */
#pragma once

#include "kernels.h"

enum { CHECKSUM_WORD_COUNT = 4, CHECKSUM_LANE_COUNT = 8 };

typedef uint64_t LaneSums __attribute__((vector_size(4 * CHECKSUM_LANE_COUNT)));

/* `sums` has those of the even words of a row, and then those of the odd ones. */
INLINE void add_row(LaneSums sums[2][CHECKSUM_WORD_COUNT], const uint8_t *row) {
    LaneSums words;
    memcpy(&words, row, sizeof(words));
    sums[0][0] += words & UINT32_MAX, sums[1][0] += words >> 32;
    for (int i = 1; i < CHECKSUM_WORD_COUNT; i++) sums[0][i] += sums[0][i - 1], sums[1][i] += sums[1][i - 1];
}

/* Only the last piece of a buffer may end inside a row. */
MULTIVERSION static void add_rows(void *lane_sums, const uint8_t *data, size_t size) {
    LaneSums sums[2][CHECKSUM_WORD_COUNT];
    uint8_t last_row[sizeof(LaneSums)] = {0};
    size_t offset = 0;
    memcpy(sums, lane_sums, sizeof(sums));
    for (; size - offset >= sizeof(LaneSums); offset += sizeof(LaneSums))
        prefetch_ahead(data + offset, 1), add_row(sums, data + offset);
    if (offset < size) add_row(sums, memcpy(last_row, data + offset, size - offset));
    memcpy(lane_sums, sums, sizeof(sums));
}

/* checksums.py describes the result. */
INLINE void join_lanes(uint64_t *checksum, LaneSums sums[2][CHECKSUM_WORD_COUNT], size_t size) {
    for (int i = 0; i < CHECKSUM_WORD_COUNT; i++) {
        checksum[i] = 0;
        for (int lane = 0; lane < CHECKSUM_LANE_COUNT; lane++)
            checksum[i] = checksum[i] * UINT64_C(0x9E3779B97F4A7C15) + sums[lane % 2][i][lane / 2];
    }
    checksum[0] += size;
}

INLINE void compute_checksum(uint64_t *checksum, const uint8_t *data, size_t size) {
    LaneSums sums[2][CHECKSUM_WORD_COUNT] = {0};
    add_rows(sums, data, size);
    join_lanes(checksum, sums, size);
}

/* Extends the `checksum` of `size` bytes, which are whole rows, by a part that follows them. The joined sums are linear
 * in the lanes, and after n further rows each sum has added the lower ones with binomial coefficients. */
INLINE void append_to_checksum(uint64_t *checksum, size_t size, const uint64_t *part_checksum, size_t part_size) {
    unsigned __int128 n = (part_size + sizeof(LaneSums) - 1) / sizeof(LaneSums);
    uint64_t factors[] = {1, (uint64_t)n, (uint64_t)(n * (n + 1) / 2), (uint64_t)(n * (n + 1) * (n + 2) / 6)};
    checksum[0] -= size;
    for (int i = CHECKSUM_WORD_COUNT - 1; i >= 0; i--) {
        for (int j = 0; j < i; j++) checksum[i] += factors[i - j] * checksum[j];
        checksum[i] += part_checksum[i];
    }
    checksum[0] += size;
}
