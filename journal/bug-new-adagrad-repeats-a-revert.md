# With Adagrad, each restart handled an old revert again and reset the average

**Found by** a model acting as tester of the callbacks. 0.3.0 was not affected.

**Cause.** Optimizer state without the mark of the last revert counted as an older checkpoint, and Adagrad's constructor creates state.

**Fix.** State whose `step` is 0 does not count. An optimizer that the script has stepped before `on_train_begin` still counts, because it cannot be told from a checkpoint of 0.3.0.

**Test.** `tests/client/test_torch_side_effects.py::test_new_optimizer_with_initial_state_does_not_repeat_a_handled_revert`.

**Cost.** None.
