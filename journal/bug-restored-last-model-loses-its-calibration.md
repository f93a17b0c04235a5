# `on_train_end` discarded a calibration of the restored last model

**Found by** a model acting as tester of the clients, with `update_bn` after a stop inside a round.

**Cause.** An [earlier fix](bug-restored-last-model-is-a-zero-update.md) omitted the update, which had also stored the local tensors.

**Fix.** With the last model restored, local changes are kept as in a round without steps.

**Test.** `test_calibration_of_the_restored_last_model_is_kept` in `tests/client/test_restored_checkpoints.py`.
