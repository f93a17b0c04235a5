# Secure rounds withheld the matrices of ordinary bfloat16 training

**Found by** a model acting as tester of the encodings. It was a regression of [the fix for the dither](bug-secure-dither-spreads-over-a-block.md), and was never released.

**Symptom.** Eight equal sites trained a bfloat16 classifier with AdamW at 1e-5. Round 2 withheld the embedding as `inaccurate`, and at 2e-6 the whole model. With 20 sites and SGD, every round withheld the embedding despite 24-bit codes.

**Causes.**

1. The error bound had become relative to the step alone. The codes must hold the dither of every element of a changed run, while a small step changes only the few weights nearest to zero.
2. A round with 24-bit codes was followed by 16-bit codes although its summaries showed that these were too coarse. The codes also returned to 16 bits without a margin, so at 1e-4 the embedding was withheld in 7 of 40 rounds.

**Fix of the second cause.** A round with 24-bit codes now sets `needs_extended_codes` from its own list, and keeps it until 16 bits would suffice for half of the steps. The eight sites merge every tensor with 24-bit codes: at 1e-5, at 2e-6, and in 40 rounds at 1e-4.

**Failed attempt at the first cause.** Counting a step as at least half of the median spacing merged all these cases, but [silently lost the training of small weights](bug-secure-small-bfloat16-weights-get-noise.md), and was removed. Counting the whole dither again brings back the error of 175% beside a large column.

**Fix of the first cause, in format 6.** An element gets no dither if its spacing exceeds 4 times the largest change in its run. Every changed element keeps its dither, and so does every one that could hide a change of that size. A site whose change of an element dwarfs all that the others do in that run is as visible there as in float32. `test_sum_of_two_bfloat16_matrices_cannot_be_solved_on_their_grid` still passes.

Twenty sites trained a bfloat16 transformer with 11 matrices for three steps of SGD. The cells are the inaccurate matrices with 16-bit and with 24-bit codes.

| Learning rate | Format 5 | Format 6 |
|---|---|---|
| 1e-2 | 2, 0 | 0, 0 |
| 1e-3 | 6, 1 | 0, 0 |
| 1e-4 | 9, 0 | 0, 0 |

The further pass over a run did not show: 134 MB took 160 to 177 ms either way. Wider codes were rejected, because the rotation has only the 24 bits of float32. Dither for the changed elements alone was rejected, because it would mark the elements that one site changes.

**Costs.** In format 5, such studies upload 3 bytes per element instead of 2. A round that first sets `needs_extended_codes` changes its scale.

**Tests.** `test_extended_codes_remain_if_the_first_round_shows_that_narrow_codes_are_too_coarse` and the test after it in `tests/merge/test_withheld_tensors.py`. `test_small_bfloat16_step_is_never_withheld` there, and `test_step_far_below_the_spacing_is_accurate_or_withheld`, show the fix of format 6.
