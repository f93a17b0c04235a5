# `module.eval()` in `on_merged_model` turned off dropout and BatchNorm for the rest of a study

**Found by** a model acting as tester of the clients, with Lightning. 0.3.0 was affected too.

**Cause.** The hook runs between two batches, where no training loop calls `train()` again.

**Fix.** If `on_merged_model` or `on_revert` leaves a training module wholly in evaluation mode, all modes are restored.

**Rejected.** Restoring after every change would undo a hook that freezes or unfreezes single layers.

**Test.** `test_hook_changes_the_mode_of_a_layer_but_not_of_the_whole_module` in `tests/client/test_module_kinds.py`.
