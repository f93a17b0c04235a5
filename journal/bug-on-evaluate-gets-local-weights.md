# Hugging Face: `on_evaluate` got the committed model's score with the local weights

**Found by** a model acting as tester of the clients: a callback saved weights with a loss of 0.57 for a score of 0.64, as in 0.3.0. With several evaluation sets, a metric that the hook added was also lost, unlike in 0.3.0.

**Cause.** The hook always ran after the committed model had left the module, because it may undo a swap. By then the Trainer had copied each set's metrics.

**Fix.** It is deferred only if a hook has changed the weights since the step, and its metrics then enter the result. Otherwise it runs on the committed model.

**Cost.** Its change of a shared parameter is discarded with a warning. If a training hook undoes such a swap, the committed model would replace the round's training, so that raises.

**After a changing step.** The hooks then run one callback at a time. One whose `on_step_end` has changed the weights gets those, and each other one gets the committed model. If such another callback writes the training's values, they are kept. If it writes others while a swap may be pending, as by inverting it arithmetically, the trainer raises. That costs one load of the committed model per callback, not measured.

**Open.** A callback that has changed the weights itself still sees them. It may invert the change by arithmetic, which needs the changed weights (`test_scaling_in_the_last_step_is_inverted_once`), or save the module, which needs the committed ones, and nothing tells before its one call. After a change in a later hook, such as `on_epoch_end`, all callbacks see the changed weights, because only `on_step_end` is watched per callback.

**Failed attempts.** Each gave more callbacks the committed model, and was undone.

| Which callbacks | Result | Test |
|---|---|---|
| The one that has changed the weights in `on_step_end` | An arithmetic inversion ended the trainer. | `test_scaling_in_the_last_step_is_inverted_once` |
| After a change in `on_epoch_end`, those without that hook | If the epoch ends with a round, a restoration leaves the committed model unchanged. It went unnoticed, and the swap was submitted. | `test_swap_in_on_epoch_end_that_another_callback_restores_is_not_submitted` |
| Those after the one that restores the weights | A later callback's restoration of a buffer was discarded, and its swap was submitted. | `test_swaps_of_a_parameter_and_a_buffer_in_on_epoch_end_are_not_submitted` |

**Tests.** `test_on_evaluate_sees_the_scored_weights` and the four after it in `tests/client/test_transformers.py`.
