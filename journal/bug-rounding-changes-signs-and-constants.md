# Rounding made non-negative matrices negative, and moved values that no site changed

**Found by** models acting as testers of the documented caveats and of storage.

**Symptoms.** Of 16,384 non-negative elements, 1 (`int8`), 195 (`int4`), 5,677 (`int2`) and 91 (secure aggregation) were committed negative. `int2` changed 8,102 of 8,192 constant elements. The lossless mean moved 979 of 4,096 unchanged float64 values, and turned -0.0 into +0.0. An unchanged 16-bit matrix moved in a secure round.

**Causes.** Only a tensor's name protected its sign. The rotation of `int2` spreads noise over a block, and its mask covered only long ranges. `sum(n * x) / sum(n)` is not `x` in float64. The 16-bit dither was skipped only for equal *bytes*, and a pruning mask changes the sign of zeros; that is the one trigger that was reproduced, as the report named none.

**Fix.** An update carries flags (`merge/codecs/constraints.py`): its non-negative blocks and, with `int2`, its unchanged elements. The owners AND them, and the merged chunk carries them if they correct a value. A chunk without flags has the earlier bytes, so stored differences decode as before. A masked update counts its non-negative runs in the upper bits of an existing lane; a sum from before the upgrade has the count 0, and merges as it would have. The mean records which float64 elements changed. The dither is skipped if no value differs.

**Costs.** One more NumPy pass over each quantized chunk at the site, two with `int2`. Up to one more bit per element with `int2`, only where scattered elements are unchanged. Lossless float64 is summed in NumPy. Clamping biases the elements of a non-negative matrix that are smaller than the noise: `test_mean_of_many_estimates_converges_to_the_step` now gives its tiny elements a negative sign, since it tests the estimator. Members learn how many sites have no negative value in each run.

**Secure rounds.** The rotation spread the rounding noise over unused embedding rows. Each row of a run now has a 48-bit lane, which is 0 if the site leaves the row unchanged and random otherwise (`merge/ring/rows.py`). A count would have marked the rows that are one site's. That costs 6 bytes per row, which is 0.4% with 768 columns and 38% with 8, and a comparison and a hash of each run. The flags change the payload's size, so they start after a study's first entry of format 4, and a list that was decided before the upgrade still merges.

**Still open.** Unchanged elements of a changed row get the noise, unless the `int8` download rounds it away. A lane for each element quadruples the upload, and a shorter one loses real changes: 16 bits double the upload and drop one change in 65,536. A threshold on the noise is not exact, because the rotation bounds the error of an element only by the L2 error of its run. Without the rotation zeros stay exact, but the error bound then depends on the largest change, and matrices with few large changes would be withheld as inaccurate.

**Tests.** `tests/merge/test_invariants.py`.

A model acting as tester of this fix found a vector that every site had clamped at 0 and that was committed at -9e-16 in a secure round, because codes are truncated toward a negative base. A result within that error of zero is now zero.
