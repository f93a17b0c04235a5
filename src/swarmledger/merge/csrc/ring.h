/* What the encoding and the decoding of a payload share. */
#include "hadamard.h"

enum { TILE_SIZE = 128, NON_NEGATIVE_UNIT = 1 << 16 };

/* Evaluates `call` for the tile at `start` of `total_count` elements. A whole tile's `count` is a compile-time constant. */
#define CALL_FOR_TILE(start, total_count, call)           \
    if ((total_count) - (start) >= TILE_SIZE) {           \
        const int count = TILE_SIZE;                      \
        call;                                             \
    } else {                                              \
        const int count = (int)((total_count) - (start)); \
        call;                                             \
    }

INLINE void multiply_signs(Float32 *restrict values, const int8_t *signs, size_t size) {
    float norm = (float)sqrt(1.0 / (double)size);
    for (size_t i = 0; i < size; i++) values[i] *= signs[i] * norm;
}

INLINE float widen_16_bits(uint32_t bits, ElementType type) {
    return type == BF16 ? BIT_CAST(uint32_t, float, bits << 16) : widen_float16(bits);
}
