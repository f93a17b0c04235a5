# A restart restored an added average of undone rounds

**Found by** a model acting as tester of the clients: the average's norm was 529, and the model's 1.14.

**Cause.** `on_revert` runs before the submodule exists, and its [deferred tensors](bug-restart-overwrites-an-added-submodule.md) were loaded afterward.

**Failed attempt.** After a revert, only layers that an optimizer held were loaded. That [reset trained heads](bug-restart-after-a-revert-resets-an-added-head.md), and was undone.

**Open.** The stored average is loaded. Create it before `on_train_begin`, list it in `local_tensors`, and reset it in `on_revert`. An `AveragedModel` of a part of the module is not restarted by a revert, and gets only a warning. No fix was tried for that.

**Tests.** `test_restart_after_a_revert_restores_only_optimized_submodules` and `test_revert_restarts_an_averaged_model_of_a_submodule` in `tests/client/test_module_kinds.py`, both expected to fail.
