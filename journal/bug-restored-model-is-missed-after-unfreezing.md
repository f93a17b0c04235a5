# A restored model was still merged after an unfreezing or an `on_epoch_end`

**Found by** a model acting as tester of the clients: round 9's model equaled round 1's.

**Cause.** The [check](bug-restored-checkpoint-is-submitted.md) had one hash per model, of the parameters that were trainable then. It also took the weights of `on_epoch_end` for those of a step.

**Fix.** Each sampled parameter has its own hash. An epoch hook counts as a step only in a loop without `on_batch_end`.

**Open.** A rollback that a further step follows is merged (the test's case `step`).

**Failed attempt.** A prototype compared the hashes in the optimizer's step pre-hook, and discarded the round's training after a match. The committed weights 0, 3, 6, 4 became 0, 3, 6. But a script that takes a trial step from an old model and returns to its own weights lost a valid update: 0, 3, 6 instead of 0, 3, 6, 9. No hash recognizes a checkpoint of local weights either. Clearing the match on such a return was not tried.

**Test.** `test_restored_model_is_recognized_despite_another_event` in `tests/client/test_restored_checkpoints.py`.
