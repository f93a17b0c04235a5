# Restoring some attributes after `evaluate_model` broke a module's caches

**Found by** a model acting as tester of the trainers' fixes.

**Symptoms.** Lightning scripts that ran on 0.5.0 raised a size mismatch if `evaluate_model` called `validation_step` and the module cached a tensor by the input's shape. A dictionary of expanded tensors raised too. Outputs in an attribute that starts as `None` still entered the next validation.

**Cause.** Only containers, numbers and tensors were restored, so a cache could return to its old value while its key, a tuple, kept the new one. A non-persistent buffer had the opposite fault. The restoration also wrote to items that had not changed.

**Fix.** Each attribute and non-persistent buffer that the step assigns is restored, and one that it creates is deleted. Content is written only if it differs.

**Cost.** An attribute that only `validation_step` creates does not exist after `evaluate_model`.

**Test.** `tests/client/test_validation_state.py`
