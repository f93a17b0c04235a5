# Hugging Face: noise in `on_step_begin` counted as a partial restoration

**Found by** a model that reviewed the callbacks. After a permanent change of 10 in `on_step_end`, noise of -0.25 in the next `on_step_begin` raised.

**Cause.** Any reduction of the distance from the earlier weights counted as a partial restoration. Small noise or a weight decay can reduce it by chance.

**Fix.** The callback raises only if more than a tenth of the change is undone, the tolerance that a full restoration has too.

**Cost.** None.

**Tests.** `test_small_noise_after_a_first_permanent_change_is_no_partial_restoration`, `test_restoration_of_half_of_a_change_raises`.
