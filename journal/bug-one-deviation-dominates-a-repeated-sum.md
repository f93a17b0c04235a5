# One site's deviation dominates the difference of two sums (partly open)

- **Found by** a model, as the remainder of bug-rounding-noise-hides-one-deviation.md.
- **Symptom:** after a revert, three sites repeated their steps to within 0.1%, and the fourth deviated by 2%. The round merged, so the difference of the two models was mostly that deviation.
- **Cause:** a deviation counted beside one that is up to 32 to 64 times as large, so that *k* sites do not stall as their replayed steps drift apart. That limit also applied where nothing would stall.
- **Fix:** if the sum has enough sites for reweighting, the limit is 2 to 4 times. The difference with the reweighted sum then has whole updates.
- **Cost:** such a study can lose a round after a revert, and the next one has other weights. After a second revert to the same model, the limit is 32 to 64 times again (bug-unequal-noise-stalls-second-revert.md).
- **Test:** `test_spare_site_is_used_to_reweight_a_deviation_that_is_20_times_the_others`

## Still open without a spare site

With *k* sites, other weights leave *k* - 1 in a difference, and equal weights leave the sum of the deviations. So the only alternative to this merge is none. The expected failure has the deviations 0.1%, 0.1% and 2%. Replayed steps that merely drift have 0.05%, 0.05% and 1% in `test_three_sites_merge_while_their_steps_drift_past_the_limit_for_a_repeat`, which is the same ratio. A sketch cannot tell drift from a changed patient, so the stricter limit would stall the latter study as well. Rounding noise is also a weak cover at any limit, because it has none of the structure of data.
