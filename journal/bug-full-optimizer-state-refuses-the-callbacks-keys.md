# `set_optimizer_state_dict` with `full_state_dict` failed on the callback's keys

- **Found by** a model acting as tester of the trainers' fixes, on a real peer.
- **Symptoms:** the load raised `KeyError: 'param_groups.0.swarmledger_is_scheduled'`. In 0.5.0 that needed a scheduler or a revert; since each checkpoint names its round, it hit every script. After `on_train_begin`, a checkpoint from before a revert kept its state. With `broadcast_from_rank0`, the other ranks got none of the saved keys.
- **Cause:** that option merges the saved values into the optimizer's own state dictionary, without the planner that the callback had extended.
- **Fix:** before the merge, every rank's groups get exactly the saved keys of the callback.
- **Cost:** one more broadcast per optimizer and load. A process that loads such a checkpoint with this option must import `swarmledger.torch`, or pass `broadcast_from_rank0`.
- **Tests:** the `full` cases and `test_full_checkpoint_that_rank_0_broadcasts_gives_all_ranks_its_keys` in `tests/client/test_optimizer_checkpoints.py`
