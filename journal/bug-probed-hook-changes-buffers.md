# Hugging Face: hooks after the last step changed the buffers of its update

**Found by** a model that reviewed the callbacks. A buffer of 1 was committed as 7, which an `on_step_begin` without a step had written.

**Cause.** [The hooks that may undo a swap in the last step](bug-change-in-the-last-step-is-misjudged.md) had only their changes of parameters undone.

**Fix.** Their changes of buffers are undone too. An `on_train_end` that leaves the weights unchanged keeps its buffers, as after a calibration.

**Cost.** One copy of the buffers per such hook.

**Test.** `test_hooks_after_the_last_step_do_not_change_its_buffers`.
