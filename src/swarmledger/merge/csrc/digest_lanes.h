/* The compression of LANE_COUNT inputs, one in each vector lane. digest.c includes this once per instruction set.
 *
 * It defines LANE_COUNT, TARGET, NAME(function), the type NAME(Words), NAME(transpose_words) and NAME(rotate_words).
 */
#define Words NAME(Words)

/* Half of the function G, on the four columns (`slope` 0) or diagonals (1). `half` selects the words and rotations. */
TARGET INLINE void NAME(mix_state)(Words *state, const Words *words, int slope, int half) {
    UNROLL for (int a = 0; a < 4; a++) {
        int b = 4 + (a + slope) % 4, c = 8 + (a + 2 * slope) % 4, d = 12 + (a + 3 * slope) % 4;
        state[a] = state[a] + words[8 * slope + 2 * a + half] + state[b];
        state[d] = NAME(rotate_words)(state[d] ^ state[a], half ? 8 : 16);
        state[c] += state[d];
        state[b] = NAME(rotate_words)(state[b] ^ state[c], half ? 7 : 12);
    }
}

TARGET INLINE void NAME(run_rounds)(Words *state, Words *words) {
    UNROLL for (int round = 0; round < ROUND_COUNT; round++) {
        Words permuted[16];
        UNROLL for (int step = 0; step < 4; step++) NAME(mix_state)(state, words, step / 2, step % 2);
        UNROLL for (int i = 0; i < 16; i++) permuted[i] = words[WORD_PERMUTATION[i]];
        UNROLL for (int i = 0; i < 16; i++) words[i] = permuted[i];
    }
}

/* Writes each input's chaining value to `nodes`, after its last read of the inputs. */
TARGET static void NAME(compress_inputs)(uint8_t *nodes, Inputs inputs) {
    const Words zeros = {0};
    Words state[16], words[16], counters;
    const uint8_t *starts[LANE_COUNT];
    for (size_t i = 0; i < LANE_COUNT; i++) {
        starts[i] = inputs.data + (i < inputs.count ? i : 0) * inputs.size;
        counters[i] = inputs.first_counter + (uint32_t)i * inputs.counter_step;
    }
    UNROLL for (int i = 0; i < 8; i++) state[i] = zeros + INITIAL_WORDS[i];
    for (size_t offset = 0; offset == 0 || offset < inputs.size; offset += BLOCK_BYTES) {
        int is_last = offset + BLOCK_BYTES >= inputs.size;
        UNROLL for (int i = 0; i < 16; i++)
            memcpy(&words[i], starts[i % LANE_COUNT] + offset + i / LANE_COUNT * sizeof(Words), sizeof(Words));
        UNROLL for (int i = 0; i < LANE_COUNT; i++)
            __builtin_prefetch((const void *)((uintptr_t)inputs.data + LANE_COUNT * (LEAF_BYTES + offset) + 64 * i));
        UNROLL for (int i = 0; i < 16; i += LANE_COUNT) NAME(transpose_words)(words + i);
        UNROLL for (int i = 0; i < 4; i++) state[8 + i] = zeros + INITIAL_WORDS[i];
        state[12] = counters;
        state[13] = zeros;
        state[14] = zeros + (uint32_t)(is_last ? inputs.size - offset : BLOCK_BYTES);
        state[15] = zeros + ((offset ? 0 : inputs.first_flags) | (is_last ? inputs.last_flags : 0));
        NAME(run_rounds)(state, words);
        UNROLL for (int i = 0; i < 8; i++) state[i] ^= state[8 + i];
    }
    UNROLL for (int i = 0; i < LANE_COUNT; i++) words[i] = state[i % 8];
    NAME(transpose_words)(words);
    UNROLL for (size_t i = 0; i < LANE_COUNT; i++)
        if (i < inputs.count) memcpy(nodes + i * NODE_BYTES, &words[i], NODE_BYTES);
}

#undef Words
#undef LANE_COUNT
#undef TARGET
#undef NAME
