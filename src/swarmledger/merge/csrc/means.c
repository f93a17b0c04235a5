/* The mean of the groups' float64 sums. rules/mean.py and quantization.py give the same bits in NumPy. */
#include "kernels.h"

enum { BLOCK_SIZE = 256 };

/* Writes `count` means, from the element `start` of each input. */
INLINE void divide_block(
    Float64 *means, const Input *inputs, size_t input_count, size_t start, int count, double divisor
) {
    _Alignas(64) double sums[BLOCK_SIZE] = {0};
    for (const Input *input = inputs; input < inputs + input_count; input++)
        for (int i = 0; i < count; i++) sums[i] += ((const Float64 *)input->encoded.data)[start + i];
    for (int i = 0; i < count; i++) means[i] = sums[i] / divisor;
}

/* Writes `count` float64 means, possibly over an input. Returns 0 if the magnitude of one exceeds `limit`, or is NaN. */
MULTIVERSION int average_sums(
    uint8_t *output, const Input *inputs, size_t input_count, size_t count, double divisor, double limit
) {
    int64_t amplitude_bits = 0;
    for (size_t start = 0; start < count; start += BLOCK_SIZE) {
        int block_count = count - start < BLOCK_SIZE ? (int)(count - start) : BLOCK_SIZE;
        Float64 *means = (Float64 *)output + start;
        divide_block(means, inputs, input_count, start, block_count, divisor);
        for (int i = 0; i < block_count; i++) {
            int64_t bits = BIT_CAST(double, int64_t, means[i]) & INT64_MAX;
            amplitude_bits = bits > amplitude_bits ? bits : amplitude_bits;
        }
    }
    return amplitude_bits <= BIT_CAST(double, int64_t, limit);
}

/* A zero keeps the sign of a zero in the base. */
INLINE void round_block(uint8_t *restrict output, const Float64 *means, const uint8_t *base, int count, ElementType type) {
    for (int i = 0; i < count; i++) {
        if (type == F32) {
            uint32_t bits = BIT_CAST(float, uint32_t, (float)means[i]), base_bits = ((const Uint32 *)base)[i];
            ((Uint32 *)output)[i] = (bits | base_bits) << 1 ? bits : base_bits;
        } else {
            uint16_t bits = narrow_to_16_bits(means[i], type), base_bits = ((const Uint16 *)base)[i];
            ((Uint16 *)output)[i] = (bits | base_bits) & INT16_MAX ? bits : base_bits;
        }
    }
}

/* Writes the means as `type`, which is F32, BF16 or F16. */
MULTIVERSION void round_means(
    uint8_t *output, const Input *inputs, size_t input_count, double divisor, Bytes base, ElementType type
) {
    _Alignas(64) double means[BLOCK_SIZE];
    size_t count = base.size / get_width(type);
    for (size_t start = 0; start < count; start += BLOCK_SIZE) {
        int block_count = count - start < BLOCK_SIZE ? (int)(count - start) : BLOCK_SIZE;
        size_t offset = start * get_width(type);
        divide_block(means, inputs, input_count, start, block_count, divisor);
        DISPATCH_FLOAT(type, round_block, output + offset, means, base.data + offset, block_count);
    }
}
