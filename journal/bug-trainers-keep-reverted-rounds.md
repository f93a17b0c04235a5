# A restarted trainer, a later optimizer and a best checkpoint kept reverted rounds

**Found by** models acting as testers of the connectors, the leads and the clients.

**Symptoms.** A trainer that was stopped during a revert kept its momentum and EMA. An optimizer of a second phase was never reset. `load_best_model_at_end` returned an undone model; by reading, so did Lightning's `ModelCheckpoint`.

**Cause.** Only a running process looked for reverts, with the optimizers of its first step, and no Trainer learned of them.

**Fix.** A new process handles every revert after the site's last merged update, or after its Trainer's checkpoint if that is older. Optimizers are searched before each reset. The Trainers' checkpoints record their rounds, and undone ones no longer count as the best.

**Open.** An average in plain tensors cannot be told from any other tensor, so only `on_revert` can reset it. A plain script that loads a checkpoint from before a revert, after a later update of the site was merged, is not noticed.

**Cost.** A starting trainer asks its peer for those reverts, and a Trainer's checkpoint also holds its round. Not measured.

**Tests.** The revert tests in `tests/client/test_torch_side_effects.py`, `test_lightning.py` and `test_transformers.py`.
