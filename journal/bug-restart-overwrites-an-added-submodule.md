# A restart overwrote the stored tensors of a submodule from `on_train_start`

**Found by** the model that made [such a restart](bug-restart-refuses-an-added-submodule.md) possible. An EMA started anew, as in 0.3.0.

**Cause.** Stored tensors were loaded only in `on_train_begin`, and the next update replaced the file.

**Fix.** They stay in the file until their submodule exists, and the callback's next hook loads them, [until the first step](bug-stored-submodule-overwrites-a-new-fit.md). With a Trainer, that hook precedes the next step. A loss's constants, tensors of another shape and those that are tied to the network keep the script's values. So does a submodule from `on_merged_model` or `evaluate_model`, which may be a copy of the new model. Stored values that differ from those go to `local-tensors-*.replaced-ROUND`, with a warning.

**Cost.** Nothing deletes the backups.

**Open.** A plain loop calls no hook before its step, so one step uses the script's values, and its change of the submodule is discarded.

**Tests.** `test_restart_restores_a_submodule_that_the_training_added` and the four after it in `tests/client/test_module_kinds.py`. `test_restart_restores_a_submodule_of_on_train_start_before_the_first_step` in `tests/client/test_lightning.py`.
