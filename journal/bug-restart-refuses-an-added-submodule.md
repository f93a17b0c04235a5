# A trainer could not restart if it added a submodule after `on_train_begin`

**Found by** a model acting as tester of the clients, with a loss or an EMA from Lightning's `on_train_start`. The script ran with 0.3.0.

**Cause.** New tensors are stored as trained local ones, and the restart refused them because their submodule did not exist yet. `load_model` had the same check.

**Fix.** The file's metadata lists the added submodules. Their tensors are skipped, with a warning, if the module lacks them. Any other unknown name is still refused.

The skipped tensors were then [overwritten](bug-restart-overwrites-an-added-submodule.md).

**Tests.** `test_restart_and_load_model_need_no_submodule_that_the_training_added` and the one after it in `tests/client/test_module_kinds.py`.
