# Lightning: a score from `validation_step` in `evaluate_model` can differ from the validation's

**Found by** a model acting as tester of the clients.

**Cause.** Lightning infers `batch_size` from the batch of its own loop, so a direct call gives a short batch the full weight. And a TorchMetrics object that the function computes without logging it is not reset between two calls.

**Fix.** `log` reads the batch from the stack frame of `validation_step`, and Lightning infers its size.

**Failed attempts.** A wrapper of `validation_step` changed the module's class in each evaluation, so `torch.compile` reached its recompilation limit (`test_evaluate_model_compiles_the_forward_pass_once`). Resetting the objects before each call corrected the score, but erased a `MinMetric` of all rounds (`test_metric_object_of_evaluate_model_can_track_the_best_score`).

**Open.** The function must reset an object that it does not log. `log` still needs `batch_size` if the step reassigns its batch parameter, takes `*args` or has a decorator without `functools.wraps`.

**Tests.** `test_score_that_evaluate_model_logs_is_weighted_by_the_inferred_batch_size` in `tests/client/test_lightning.py`. The one after it and `test_score_is_weighted_if_validation_step_reassigns_its_batch` are expected to fail.
