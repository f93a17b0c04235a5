# Lightning: a score from `on_validation_epoch_end` counted the samples of `evaluate_model`

**Found by** a model acting as tester of the clients: an accuracy of 0.526 instead of 0.453.

**Cause.** An [earlier fix](bug-evaluation-scope-breaks-lightning-scripts.md) restored a TorchMetrics object's state before that hook updated it.

**Fix.** The state returns at the first `compute` or after the validation's hooks, and only if nothing has updated the object by then.

**Cost.** A hook that reads the state's attributes without `compute` sees a reset object.

**Test.** `test_validation_end_hook_computes_either_its_samples_or_those_of_evaluate_model` in `tests/client/test_lightning.py`.
