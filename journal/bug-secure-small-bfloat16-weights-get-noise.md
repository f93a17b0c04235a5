# Secure rounds silently lost the training of small bfloat16 weights

**Found by** a model acting as tester of the encodings. It was a regression of an [attempt to withhold less](bug-secure-bfloat16-training-is-withheld.md), and was never released.

**Symptom.** Eight sites trained a bfloat16 embedding whose last tenth started at 0. From round 2 on, 9 to 12% of those rows' step was merged, without a warning. Two synthetic matrices had errors of 87% of the steps, and of 85% even by the loosened bound.

**Cause.** The error bound counted a step as at least half of the matrix's median spacing. The leader fitted the scale and chose 16-bit codes by that minimum, although the whole step can be in weights far below the median.

**Fix.** The minimum is removed from the summary, the bound and the manual. A matrix is within 5% of its true steps, or is withheld with a warning. The three cases merge in every round, with 24-bit codes and errors of at most 0.1% beyond one unit in the last place.

**Rejected.** Keeping the minimum only to decide on withholding at 24 bits: a pruned float16 matrix at 20 sites would be merged with an error of 13%.

**Costs.** A 16-bit matrix with a small step needs 24-bit codes, which is half an upload more. If these are too coarse it is withheld, also where the real error would have been small.

**Tests.** `test_small_bfloat16_weights_beside_large_ones_are_merged_within_the_error_bound` in `tests/merge/test_withheld_tensors.py`, and `test_step_far_below_the_spacing_is_accurate_or_withheld` in `tests/merge/test_ring.py`.
