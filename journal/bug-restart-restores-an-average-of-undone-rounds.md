# A restart restored an added average of undone rounds

**Found by** a model acting as tester of the clients: the average's norm was 529, and the model's 1.14.

**Cause.** `on_revert` runs before the submodule exists, and its [deferred tensors](bug-restart-overwrites-an-added-submodule.md) were loaded afterward.

**Fix.** A process that has handled a revert loads them only for layers that an optimizer holds. The others move to a backup.

**Open.** If that process never creates the submodule, a later one loads it. An `AveragedModel` of a part of the module is not restarted by a revert, and gets only a warning. No fix was tried for either.

**Tests.** `test_restart_after_a_revert_restores_only_optimized_submodules` and `test_revert_restarts_an_averaged_model_of_a_submodule` in `tests/client/test_module_kinds.py`.
