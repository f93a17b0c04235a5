# A scheduler with its own counter was replayed from its old count

**Found by** a model acting as tester of the clients: one site's rate was 32 times too high after a restart, or 0 after a NaN batch.

**Cause.** A replay restored a scheduler's attributes only if it was attached at `last_epoch == 0`. That missed a loaded checkpoint, a class that leaves `last_epoch` at -1, and the parts of a chain.

**Fix.** An attached scheduler carries the initial values of its changed numbers in an attribute, which its `state_dict` saves. If they are unknown and a step changes an integer that PyTorch does not define, the scheduler is refused before the training.

The same tester showed two faults of `SequentialLR`. A later `CosineAnnealingWarmRestarts` kept its `T_cur`, which a replay now resets. And the replay of a warm-up raised for a group that was added after it, so a replay now hides each group until its position.

**Not covered.** A class that never sets `last_epoch` looks new after it has loaded a checkpoint of 0.3.0. The upgrade step is to omit that load.

**Cost.** One comparison of the scheduler's numbers per step. Not measured.

**Tests.** The tests of counters, warm restarts and the ended warm-up in `tests/client/test_learning_rates.py`.
