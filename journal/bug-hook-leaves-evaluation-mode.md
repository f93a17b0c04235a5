# `module.eval()` in `on_merged_model` turned off dropout and BatchNorm for the rest of a study

**Found by** a model acting as tester of the clients, with Lightning. 0.3.0 was affected too.

**Cause.** The hook runs between two batches, where no training loop calls `train()` again.

**Fix.** If `on_merged_model` or `on_revert` leaves a training module in evaluation mode, except for dropout layers, all modes are restored. A model acting as tester of the callbacks showed that Monte Carlo dropout needs that exception.

**Open.** `module.network.eval()` stays, even if it covers every layer. A script that freezes its backbone and trains a bare parameter makes the same call (`test_evaluation_mode_of_a_wrapped_network_is_undone`).

**Test.** `test_hook_changes_the_mode_of_a_layer_but_not_of_the_whole_module` in `tests/client/test_module_kinds.py`.
