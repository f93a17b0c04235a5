# A clipped site still counted as hiding the others

- **Found by** a model acting as tester of the weight limits. Release 0.5.0 has the same rule.
- **Symptom:** in a secure round of three with `clipped_mean`, one matrix of one site diverged by a factor of 300. A second site then computed the third one's other matrix with an error of 1.1%, and its BatchNorm mean with 0.6%, in formats 5 and 6. A diverged BatchNorm mean exposed every matrix. Without a divergence, the error was about 100%.
- **Cause:** the clip factor applies to all tensors, as [a weight limit does](bug-limited-site-does-not-hide-other-sites.md), but the rule for attenuated changes took the clipped weight as the full one.
- **Fix:** the reference weight has the clip factor of the nearest changed update instead of the update's own. A factor that all sites share hides as much as none. With a factor of 1 instead, a low `clip_distance` would make every small site look attenuated.
- **Tests:** `test_tensor_that_clipping_attenuates_hides_no_other_site` and `test_clip_factor_that_all_changed_updates_share_attenuates_nothing` in `tests/merge/test_withheld_tensors.py`.
- **Cost:** a group of exactly *k* sites withholds its vectors while one site is clipped over 8 times as much as another.
- **Open:** in format 5, voters cannot require the rule, because a leader of 0.5.0 does not apply it.
