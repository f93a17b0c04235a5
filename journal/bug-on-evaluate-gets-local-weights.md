# Hugging Face: `on_evaluate` got the committed model's score with the local weights

**Found by** a model acting as tester of the clients: a callback saved weights with a loss of 0.57 for a score of 0.64, as in 0.3.0. With several evaluation sets, a metric that the hook added was also lost, unlike in 0.3.0.

**Cause.** The hook always ran after the committed model had left the module, because it may undo a swap. By then the Trainer had copied each set's metrics.

**Fix.** It is deferred only if a hook has changed the weights since the step, and its metrics then enter the result. Otherwise it runs on the committed model.

**Cost.** Its change of a shared parameter is discarded with a warning. If a training hook undoes such a swap, the committed model would replace the round's training, so that raises.

**Open.** After a step whose hooks have changed the weights, `on_evaluate` still sees those. It may invert the change by arithmetic, which needs the changed weights (`test_scaling_in_the_last_step_is_inverted_once`), or save the module, which needs the committed ones, and nothing tells before its one call.

**Tests.** `test_on_evaluate_sees_the_scored_weights` and the three after it in `tests/client/test_transformers.py`.
