/* The Walsh-Hadamard transform of int2 and of secure aggregation. hadamard.py gives the same bits. */
#include "kernels.h"

enum { VECTOR_SIZE = 8, CACHE_BLOCK_SIZE = 4096 };
#define MAX_DIFFERENCE 0x1p200

typedef float Vector __attribute__((vector_size(4 * VECTOR_SIZE), aligned(1), may_alias));

/* The stages of strides 1, 2 and 4. Multiplying by -1 and adding gives the same bits as subtracting. */
INLINE void transform_within_vectors(Vector *vectors, size_t count) {
    for (size_t i = 0; i < count; i++) {
        Vector v = vectors[i];
        v = (Vector){v[1], v[0], v[3], v[2], v[5], v[4], v[7], v[6]} + v * (Vector){1, -1, 1, -1, 1, -1, 1, -1};
        v = (Vector){v[2], v[3], v[0], v[1], v[6], v[7], v[4], v[5]} + v * (Vector){1, 1, -1, -1, 1, 1, -1, -1};
        v = (Vector){v[4], v[5], v[6], v[7], v[0], v[1], v[2], v[3]} + v * (Vector){1, 1, 1, 1, -1, -1, -1, -1};
        vectors[i] = v;
    }
}

/* The stages from `stride` up, two at a time. `count` and `stride` are in vectors. */
INLINE void transform_across_vectors(Vector *vectors, size_t count, size_t stride) {
    for (; 4 * stride <= count; stride *= 4)
        for (Vector *group = vectors; group < vectors + count; group += 4 * stride)
            for (Vector *v = group; v < group + stride; v++) {
                Vector a = v[0] + v[stride], b = v[0] - v[stride];
                Vector c = v[2 * stride] + v[3 * stride], d = v[2 * stride] - v[3 * stride];
                v[0] = a + c, v[stride] = b + d, v[2 * stride] = a - c, v[3 * stride] = b - d;
            }
    if (stride < count)
        for (Vector *v = vectors; v < vectors + stride; v++) {
            Vector a = v[0], b = v[stride];
            v[0] = a + b, v[stride] = a - b;
        }
}

/* `size` is a power of two. Every element passes the stages in ascending order of stride, which fixes the rounding. */
INLINE void apply_hadamard(Float32 *values, size_t size) {
    if (size < VECTOR_SIZE) {
        for (size_t stride = 1; stride < size; stride *= 2)
            for (size_t i = 0; i < size; i++)
                if (!(i & stride)) {
                    float a = values[i], b = values[i + stride];
                    values[i] = a + b, values[i + stride] = a - b;
                }
        return;
    }
    Vector *vectors = (Vector *)values;
    size_t count = size / VECTOR_SIZE, block_count = (size < CACHE_BLOCK_SIZE ? size : CACHE_BLOCK_SIZE) / VECTOR_SIZE;
    for (Vector *block = vectors; block < vectors + count; block += block_count) {
        transform_within_vectors(block, block_count);
        transform_across_vectors(block, block_count, 1);
    }
    transform_across_vectors(vectors, count, block_count);
}

INLINE size_t get_window_size(size_t count) { return (size_t)1 << (63 - __builtin_clzll(count)); }
