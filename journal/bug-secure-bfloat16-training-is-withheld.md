# Secure rounds withheld the matrices of ordinary bfloat16 training

**Found by** a model acting as tester of the encodings. It was a regression of [the fix for the dither](bug-secure-dither-spreads-over-a-block.md), and was never released.

**Symptom.** Eight equal sites trained a bfloat16 classifier with AdamW at 1e-5. Round 2 withheld the embedding as `inaccurate`, and at 2e-6 the whole model. With 20 sites and SGD, every round withheld the embedding despite 24-bit codes.

**Causes.**

1. The error bound had become relative to the step alone. The codes must hold the dither of every element of a changed run, while a small step changes only the few weights nearest to zero.
2. A round with 24-bit codes was followed by 16-bit codes although its summaries showed that these were too coarse. The codes also returned to 16 bits without a margin, so at 1e-4 the embedding was withheld in 7 of 40 rounds.

**Fix.** For the error bound, a step counts as at least half of the *median* spacing in each dithered element. That is about the dither's norm for normally distributed weights, which 0.3.0 counted, but a few large weights do not raise it. The summary has this minimum in five unused bits, and the exposure rule still compares the steps alone. A round with 24-bit codes now sets `needs_extended_codes` from its own list, and keeps it until 16 bits would suffice for half of the steps. All these cases merge every tensor, with 16-bit codes from round 2 on.

**Rejected.** Counting the whole dither again brings back the error of 175% beside a large column. Always taking 24 bits does not help the third case.

**Costs.** Below that minimum the rounding of the codes is bounded by 2.3% of the median spacing, and no longer by 4.5% of the step. The dither and the final rounding, which the bound never included, can each reach 50% of a spacing. A site computes one median for each changed 16-bit run. A round that first sets `needs_extended_codes` changes its scale.

**Tests.** `test_step_far_below_the_median_spacing_is_merged` and the test after it in `tests/merge/test_ring.py`, and `test_extended_codes_remain_if_the_first_round_shows_that_narrow_codes_are_too_coarse` and the test after it in `tests/merge/test_withheld_tensors.py`.
