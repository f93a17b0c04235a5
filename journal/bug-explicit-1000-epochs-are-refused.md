# Lightning: `max_epochs=1000` with an epoch scheduler is refused

**Found by** a model acting as tester of the clients, by reading the code.

**Cause.** Lightning sets that value for a script without limits before any callback runs.

**Open.** Accepting it would silently spread 1,000 epochs of such a script's schedule over the study. The error asks for `schedule_length`.

**Test.** `test_explicit_limit_of_1000_epochs_is_the_length_of_an_epoch_schedule` in `tests/client/test_lightning.py`.
