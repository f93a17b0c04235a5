# Hugging Face: the last step dropped a permanent change, or submitted a swap

**Found by** a model acting as tester of the callbacks: 6 was committed instead of 16. The model that fixed it found two siblings. A first swap in the step of an early stop was submitted, and a restoration in the last `on_save` raised.

**Cause.** No `on_step_begin` follows the last step, so the callback guessed: a swap at the script's limit, and a permanent change at any other stop.

**Fix.** If an unexplained change is pending, the callback runs the hooks that could undo it: `on_step_begin`, `on_epoch_begin`, and each pending `on_train_end` of a callback with an `on_step_end`. What a hook changes without restoring the weights is undone. A change that survives them all is permanent. This replaces the copy before each step's hooks.

**Cost.** In that case alone, the other callbacks get one `on_step_begin` and `on_epoch_begin` without a step, and an `on_train_end` may see local weights. With `train_until_finished=False`, the last evaluation and checkpoint then have the previous model, unless `on_step_begin` restores the weights.

**Tests.** `test_first_permanent_change_in_the_last_step_is_submitted` and the two after it in `tests/client/test_transformers.py`.
