# A restarted trainer, a later optimizer and a best checkpoint kept reverted rounds

**Found by** models acting as testers of the connectors, the leads and the clients.

**Symptoms.** A trainer that was stopped during a revert kept its momentum and EMA. An optimizer of a second phase was never reset. `load_best_model_at_end` returned an undone model; by reading, so did Lightning's `ModelCheckpoint`.

**Cause.** Only a running process looked for reverts, with the optimizers of its first step, and no Trainer learned of them.

**Fix.** A new process handles every revert after the site's last merged update, or after its Trainer's checkpoint if that is older. Optimizers are searched before each reset. The Trainers' checkpoints record their rounds, and undone ones no longer count as the best.

**Older checkpoints.** A plain script that loaded a checkpoint from before a revert was not noticed once a later update was merged. After a revert, each parameter group now holds its round, which `state_dict` carries. An optimizer with state but without that round is reset, and `on_revert` runs. Studies without a revert get no key, and it changes only at a revert, so a compiled step keeps its guards. A test that expected state of unknown origin to survive now loads real checkpoints.

**A missed revert** also dropped the first score of a trainer with trained local tensors, many merges later. Only the revert's own model lacks that score now.

**Open, with no fix possible.** An average that is no `AveragedModel` is state of the script's own function. It may be a tensor, an array or a file, and nothing tells it from a total that must survive, such as a privacy budget. The two scripts make the same calls to the callback and need opposite actions, so only `on_revert` can decide. Requiring `on_revert` would stop every script that only saves checkpoints in `on_merged_model`.

**Cost.** A starting trainer asks its peer for those reverts, and a Trainer's checkpoint also holds its round. Not measured.

**Tests.** The revert tests in `tests/client/test_torch_side_effects.py`, `test_lightning.py` and `test_transformers.py`.
