# A restored last committed model was submitted as an update of zero

**Found by** a model acting as tester of the clients, as a lead. It reproduced on a real peer.

**Cause.** The [check](bug-restored-checkpoint-is-submitted.md) in `on_train_end` covered only earlier models.

**Fix.** It also sends nothing if the sampled parameters have returned to the last model since the last step, and every shared tensor equals that model's.

**Test.** The case `last_committed_model` in `tests/client/test_restored_checkpoints.py`.
