/* The CRC-32 of zlib, which releases the GIL for each buffer and, before version 1.3, has no carry-less version. */
#include "kernels.h"

#ifdef HAS_AVX2_DISPATCH
#include <immintrin.h>

enum { FOLD_VECTOR_COUNT = 4, FOLD_BYTES = 16 * FOLD_VECTOR_COUNT };

static uint32_t byte_remainders[256];
static uint64_t fold_factors[2];

/* Multiplies by x^count modulo the CRC's polynomial. Bit 31 is the coefficient of x^0. */
static uint32_t shift_remainder(uint32_t remainder, int count) {
    while (count--) remainder = remainder >> 1 ^ (remainder & 1 ? 0xEDB88320 : 0);
    return remainder;
}

__attribute__((constructor)) static void build_crc_tables(void) {
    for (uint32_t byte = 0; byte < 256; byte++) byte_remainders[byte] = shift_remainder(byte, 8);
    /* A vector's two halves move forward by FOLD_BYTES. The product of reversed polynomials lacks one shift. */
    for (int i = 0; i < 2; i++) fold_factors[i] = (uint64_t)shift_remainder(1u << 31, 8 * FOLD_BYTES + 32 - 64 * i) << 1;
}

static uint32_t append_bytes(uint32_t remainder, const uint8_t *data, size_t size) {
    while (size--) remainder = remainder >> 8 ^ byte_remainders[(uint8_t)remainder ^ *data++];
    return remainder;
}

/* `folds` stays congruent to the bytes so far, so it replaces them in the bytewise division. */
__attribute__((target("pclmul"))) static uint32_t compute_crc(Bytes buffer) {
    if (buffer.size < FOLD_BYTES) return ~append_bytes(UINT32_MAX, buffer.data, buffer.size);
    __m128i folds[FOLD_VECTOR_COUNT], factors = _mm_loadu_si128((const __m128i *)fold_factors);
    memcpy(folds, buffer.data, FOLD_BYTES);
    folds[0] ^= _mm_cvtsi32_si128(-1);
    size_t offset = FOLD_BYTES;
    for (; buffer.size - offset >= FOLD_BYTES; offset += FOLD_BYTES) {
        prefetch_ahead(buffer.data + offset, 1);
        for (int i = 0; i < FOLD_VECTOR_COUNT; i++)
            folds[i] = _mm_clmulepi64_si128(folds[i], factors, 0) ^ _mm_clmulepi64_si128(folds[i], factors, 0x11) ^
                       _mm_loadu_si128((const __m128i *)(buffer.data + offset) + i);
    }
    return ~append_bytes(append_bytes(0, (const uint8_t *)folds, FOLD_BYTES), buffer.data + offset, buffer.size - offset);
}
#endif
