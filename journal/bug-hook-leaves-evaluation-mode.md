# `module.eval()` in `on_merged_model` turned off dropout and BatchNorm for the rest of a study

**Found by** a model acting as tester of the clients, with Lightning. 0.3.0 was affected too.

**Cause.** The hook runs between two batches, where no training loop calls `train()` again.

**Fix.** If `on_merged_model` or `on_revert` leaves a training module in evaluation mode, except for dropout layers, all modes are restored. A model acting as tester of the callbacks showed that Monte Carlo dropout needs that exception.

That tester also showed that `module.network.eval()` stayed. The modes of submodules are now restored if they together have all trainable parameters. A frozen backbone beside them keeps its new mode, and so does a normalization layer that the hook switches alone.

**Cost.** A hook cannot put all trainable submodules into evaluation mode for the training.

**Open.** `eval()` of one of several trainable submodules stays. The rule was limited so because a script that freezes the statistics of a trainable backbone makes the same call (`test_hook_may_leave_part_of_the_network_in_evaluation_mode`). Restoring every trainable submodule was tried: it fixed this case, and failed that test's `statistics_of_a_trainable_backbone`. Watching the hook's forward passes was not tried, because a hook may both freeze a backbone and run it.

**Tests.** `test_hook_changes_the_mode_of_a_layer_but_not_of_the_whole_module` and the five after it in `tests/client/test_module_kinds.py`.
