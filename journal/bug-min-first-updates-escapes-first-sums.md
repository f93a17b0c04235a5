# The rule for first sums trusted `min_first_updates`

Found by a model acting as tester of the rule for first sums.

**Symptom.** Two plain studies of one model, with four and three sites, set `min_first_updates` in `study.toml` and then turned secure aggregation on. Their first models gave the fourth site's update with a relative error of 0.00001.

**Cause.** The setting counted as proof that the consortium had compared the studies. For the same reason, the founders counted as a study's first sum even after a majority had unset it.

**Fix.** The switch needs each other study of the model to be secure since its founding, or to wait for the same founders. A merged study's first sum is read from its ledger, and the founders stand in only while the setting is in effect.

**Cost.** A plain study that has followed a secure one cannot switch before its first merge if an earlier plain study has the same model.

**Tests.** `tests/consortium/test_first_sums.py`
