# After the upgrade and a revert, two models revealed a masked update

- **Found by:** a model acting as tester of the operator's tools.
- **Symptom:** four sites merged a secure round under 0.3.0, upgraded and reverted it. Three repeated their steps to within 0.001%, and the two models gave the fourth site's step to within 1.7%.
- **Cause:** a header of 0.3.0 has no sketch, and an absent sketch counted as a different update.
- **Fix:** without a sketch, a step whose length fits the earlier public distances counts as a near repeat.
- **Rejected:** an unverified repeat, as for a new key. It cancels at any weight, so reweighting would never end the exclusion.
- **Cost:** different steps of the same length can lose a round after a revert across the upgrade.
- **Limit:** no record of 0.3.0 can measure the deviation of such a repeat (bug-deviation-without-sketches.md).
- **Test:** `test_near_repeats_of_a_round_without_sketches_are_reweighted`
