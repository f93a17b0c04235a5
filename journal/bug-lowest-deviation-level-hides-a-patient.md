# Rounding noise counted as hiding a deviation of 0.02%

- **Found by** a model acting as tester of the fix in bug-rounding-noise-hides-one-deviation.md.
- **Symptom:** after a revert, three sites repeated their steps to within 1e-7, and the fourth deviated by 1e-4, as one patient of a large site does. The round merged, so the difference of the two sums was that deviation.
- **Cause:** all distances below 2^-17 shared the lowest level, and counted as if they were 2^-17. That hid up to 32 times as much.
- **Fix:** the levels reach down to 2^-24, the resolution of a sketch. A deviation below that hides only others below it.
- **Failed attempt:** without a lowest level, steps that replay to within 1e-8 measured as 0 at some sites, and their round was refused.
- **Cost:** *k* sites whose rounding noise differs more than 32 to 64 times stall after a revert until they change their seeds, as they do if one of them repeats exactly.
- **Tests:** `test_rounding_noise_does_not_hide_the_deviation_of_one_site` and `test_three_sites_merge_their_rounding_noise_unless_one_dominates_it`. The second replaces a test that required the merge of the deviations 1e-8, 1e-7 and 1e-4, which is this bug.
