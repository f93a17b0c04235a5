# The fit of a validation after a site's last update was discarded without the documented warning

**Found by** a model acting as tester of the callbacks, with `train_until_finished=False`.

**Cause.** The fitted parameters were recorded for the next update, and none followed.

**Fix.** Those that are pending at the end of `fit` are reported as discarded.

**Cost.** None.

**Test.** `test_calibration_that_no_update_follows_is_reported`.
