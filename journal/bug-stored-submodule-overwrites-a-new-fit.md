# A stored submodule overwrote the one that a restarted script had fitted

**Found by** a model acting as tester of the clients: `on_train_end` replaced round 6's calibration with round 3's. The script ran with 0.3.0.

**Cause.** [Deferred tensors](bug-restart-overwrites-an-added-submodule.md) were loaded whenever their submodule appeared.

**Fix.** They are loaded only until the hook of the process's first step.

**Cost.** A later submodule continues from the script's values, as in 0.3.0. The stored ones move to a backup.

**Open.** A fit before that hook looks like an initialization, and is still replaced. Keeping the script's values would contradict `test_stored_submodule_survives_a_process_that_never_creates_it`, which calls the same hooks.

**Backup.** Rank 0 first writes the values that a load replaces to `local-tensors-*.overwritten-INDEX`, with a warning. Each such load costs one file, which nothing deletes. If the disk lacks space or the write fails, the warning reports the loss. An exception would end only rank 0.

**Tests.** `test_restarted_script_keeps_a_submodule_that_it_has_fitted` and the two after it in `tests/client/test_module_kinds.py`.
