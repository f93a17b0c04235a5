# Lightning: a score from `validation_step` in `evaluate_model` can differ from the validation's

**Found by** a model acting as tester of the clients.

**Cause.** Lightning infers `batch_size` from the batch of its own loop, so a direct call gives a short batch the full weight. And a TorchMetrics object that the function computes without logging it is not reset between two calls.

**Open.** No fix was tried. Pass `batch_size` to `log`, and reset the object in the function.

**Tests.** `test_score_that_evaluate_model_logs_is_weighted_by_the_inferred_batch_size` and the one after it in `tests/client/test_lightning.py`, both expected to fail.
