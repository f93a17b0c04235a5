# Lightning: `max_epochs=1000` with an epoch scheduler is refused

**Found by** a model acting as tester of the clients, by reading the code.

**Cause.** Lightning sets that value for a script without limits before any callback runs.

**Fix.** Importing the callback wraps Lightning's private `_parse_loop_limits`, and records whether each Trainer had a `max_epochs` at its first `fit`. Without that record, 1,000 still counts as the default.

**Test.** `test_explicit_limit_of_1000_epochs_is_the_length_of_an_epoch_schedule` in `tests/client/test_lightning.py`.
