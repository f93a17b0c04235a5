# Lightning: `self.log` in `evaluate_model` replaced a monitored score

**Found by** a model acting as tester of the clients: a checkpoint with a loss of 1.235 was recorded with 1.273, as in 0.3.0.

**Cause.** `evaluate_model` reused `validation_step` inside a training hook, so its values entered the training's results. At the epoch's end, those overwrite the validation's.

**Fix.** A name that the validation logs is omitted there. If it was logged before the first validation, it is removed after that. Other names are logged as before. A TorchMetrics object is reset instead of logged, because the next validation would continue from its state.

**Cost.** `evaluate_model` must log the result of such an object's `compute()`.

**Test.** `test_log_in_evaluate_model_does_not_replace_a_monitored_score` in `tests/client/test_lightning.py`.
