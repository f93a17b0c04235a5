# A scaled step keeps a part of the weights that every site prunes

- **Found by** a model acting as tester of the weight limits. It came with [those limits](update-weights.md), and is open.
- **Symptom:** three sites set the same weights to zero, and one site had diverged. The merged weights kept 32% of their values, with `lossless` and with `int8`. In format 5 with `lossless`, and without the divergence, they were 0.
- **Cause:** `step_scale` shortens the whole step, including the way to zero. `clipped_mean` has always done the same. The first round without a limit sets the weights to zero, if the sites apply their masks again.
- **No fix was attempted.** `lossless` would need the marks of pruned elements that only the lossy encodings carry, in the updates' sums of every group.
- **Test:** `test_weight_that_every_site_prunes_is_zero_beside_a_scaled_step` in `tests/peer/test_update_weights.py` is expected to fail.
