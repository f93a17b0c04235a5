# A reset of a local average ends a restarted trainer

**Found by** a model acting as tester of the clients: a false "the training does not continue from the study's model" after `on_revert`.

**Cause.** An `AveragedModel` requires gradients by default, so the continuity check samples it. Its reset looks like a return to the weights from before the load.

**Open.** No fix was tried. Call `requires_grad_(False)` on the average.

**Test.** `test_hook_may_reset_a_trainable_local_parameter_after_a_restart` in `tests/client/test_module_kinds.py`, expected to fail.
