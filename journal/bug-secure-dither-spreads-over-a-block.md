# A secure round spreads the dither of large 16-bit weights over their block

**Found by** a model acting as tester of the core. **Still open.**

**Symptom.** Three sites trained a synthetic bfloat16 matrix of weights near 0.02, with one column of 100, by steps of 1e-4. Beyond one unit in the last place of each element, the L2 error was 16% of the steps with `int8`, and 14 to 18 times the steps with `int2`, without a warning. Without secure aggregation it was 0.0% and 11%.

**Cause, from reading the code.** `_dither_run` in `merge/ring/codec.py` dithers each element by its own spacing, also an unchanged one. The dither of the large elements then sets the scale of their block in the download, and `int2` rotates it into the other elements.

**Proposed fix, not tried.** Round the base plus the mean difference to the dtype before encoding the download. That changes the merged bytes, so the specification and the reference merge must follow, and earlier scales must keep their arithmetic.

**Test.** `test_dither_of_large_bfloat16_elements_does_not_reach_the_other_elements` in `tests/merge/test_ring.py` is expected to fail.
