# A best checkpoint that was restored before `on_train_end` was merged

**Found by** a model acting as tester of the clients: one site's early stop merged the model of round 1 into round 10, as in 0.3.0.

**Cause.** `on_train_end` submitted whatever the module held.

**Fix.** It sends nothing, with a warning, if the sampled weights have changed since the last step and equal those of an earlier committed model. The checkpoints of a Trainer and of `on_merged_model` have such weights.

**Cost.** One integer per round and sampled parameter.

**Open.** A checkpoint of local weights, or of a model that this process has not loaded, is still submitted. So is one that is restored before a further step. Omitting the update after any change of most weights was tried. It also dropped the training of a script that changes them in another way, such as the last step of a gradient accumulation (the test's case `other_change`).

**Test.** `tests/client/test_restored_checkpoints.py`.
