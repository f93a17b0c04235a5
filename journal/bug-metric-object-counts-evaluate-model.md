# Lightning: a monitored TorchMetrics object counted the batches of `evaluate_model`

**Found by** a model acting as tester of the clients: 1.2769 for weights with a loss of 1.2627. `log(on_step=True)` in that function also ended the trainer at its start. 0.3.0 was affected too.

**Cause.** Only objects that the function logged were reset, and not those that `on_validation_epoch_end` logs. The first evaluation runs in `on_train_start`, which refuses `on_step`.

**Fix.** A validation first resets each object that only `evaluate_model` has updated. That function always runs under the name of the batch hook.

**Test.** `test_metric_object_of_the_epoch_end_omits_the_batches_of_evaluate_model` in `tests/client/test_lightning.py`.
