# Lightning's monitored score included the local weights

**Found by** a model acting as tester of the clients.

**Symptoms.** With Lightning's documented list `validation_step_outputs`, checkpoints had a `val_loss` of 3.99 while their weights scored 6.52. Without a validation loader, a monitor of a name that `evaluate_model` logs got 14.5 instead of 6.57.

**Cause.** The callback isolated only `log` and TorchMetrics, so the outputs of `evaluate_model` stayed in the module's list. Names outside the validation went to the training's results, which average all calls of an epoch.

**Fix.** The attributes that `validation_step` changes during `evaluate_model` are restored afterward. Restoring all attributes would erase a history that `evaluate_model` keeps on purpose. A monitor of a name that only `evaluate_model` logs is refused, since no value of an epoch describes one saved model.

**Cost.** A shallow copy of the module's plain attributes per evaluation, and a comparison of their lengths and versions per batch. Outputs in other objects have [their own entry](bug-validation-outputs-in-other-objects.md).

**Test.** `test_outputs_that_validation_step_collects_omit_the_calls_of_evaluate_model`, `test_monitor_of_a_name_that_only_evaluate_model_logs_is_refused`
