# A restored model was still merged after an unfreezing or an `on_epoch_end`

**Found by** a model acting as tester of the clients: round 9's model equaled round 1's.

**Cause.** The [check](bug-restored-checkpoint-is-submitted.md) had one hash per model, of the parameters that were trainable then. It also took the weights of `on_epoch_end` for those of a step.

**Fix.** Each sampled parameter has its own hash. An epoch hook counts as a step only in a loop without `on_batch_end`.

**Open.** A rollback that a further step follows is merged: no hook of a plain loop sees the restored weights (the test's case `step`).

**Test.** `test_restored_model_is_recognized_despite_another_event` in `tests/client/test_restored_checkpoints.py`.
