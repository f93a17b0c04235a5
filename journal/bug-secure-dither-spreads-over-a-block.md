# A secure round spread the dither of large 16-bit weights over their block

**Found by** a model acting as tester of the core. The model that fixed it found the second cause.

**Symptom.** Three sites trained a synthetic bfloat16 matrix of weights near 0.02, with one column of 100, by steps of 1e-4. Beyond one unit in the last place of each element, the L2 error was 16% of the steps with `int8`, and 18 times the steps with `int2`, without a warning. Without secure aggregation it was 0.0% and 11%.

**Causes.** `_dither_run` dithers each element by its own spacing, also an unchanged one.

1. The dither of the large elements set the scale of their block in the download, and `int2` rotated it into the other elements.
2. The summary's norm included the dither, so the rounding of the codes was bounded by 4.5% of the dither instead of the step. With only the first cause fixed, a column of 10,000 still gave an error of 175%.

**Fix.** `_remove_dither` rounds the base plus the mean to the dtype before the download is encoded, and an element that rounds to its base keeps its bits. The summary has the norm without the dither, so the leader chooses finer steps, or withholds the matrix as `inaccurate` and takes 24-bit codes. The first case now has errors of 0.0% and 8%, and the second 0.0% and 7.5% with 24-bit codes. A scale of format 3 keeps its arithmetic. No C kernel changed.

**Rejected.** Dithering only the changed elements would show which elements no site changed, and bring back part of the grid that the dither hides.

**Costs.** In these cases the `int2` download of a 16-bit matrix grew from 0.28 to at most 0.44 bytes per element, for the flags of the unchanged elements. Its owner makes a few more NumPy passes. The stricter bound also [withheld ordinary training](bug-secure-bfloat16-training-is-withheld.md), and still does where 24-bit codes are too coarse. The exposure rule now also compares the steps without the dither.

**Not cured: unchanged elements of a changed row.** Rounding to the dtype restores such an element only if the error of the codes is below half of its spacing. That held for all of them in the 16-bit cases above that met the error bound, but is not guaranteed near zero, and float32's spacing is far below that error. Its test in `tests/merge/test_invariants.py` is still expected to fail.

**Tests.** `test_dither_of_large_elements_does_not_reach_the_other_elements` and the two tests after it in `tests/merge/test_ring.py`.
