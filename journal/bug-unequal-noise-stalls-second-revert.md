# Unequal rounding noise stopped secure merges after a second revert

- **Found by** a model acting as tester (privacy).
- **Symptom:** four sites with fixed seeds replayed a round, one with ten times the others' rounding noise. The first replay was refused and reweighted. After a second revert to the same model, every round was excluded as `repeated_update`.
- **Cause:** the fix of bug-one-deviation-dominates-a-repeated-sum.md chose the stricter limit from the number of sites alone. After one reweighting, the rule for combinations of sums forbids another, so the refusal was permanent.
- **Fix:** the stricter limit applies only if the updates repeat at most one earlier sum, up to multiples. Only then is the reweighted sum known to pass.
- **Cost:** after a reweighting, a replay is merged with deviations up to 64 times apart, as it is without a spare site.
- **Test:** `test_unequal_rounding_noise_is_merged_once_reweighting_is_no_longer_possible`
