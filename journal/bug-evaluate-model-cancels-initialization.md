# `evaluate_model` cancelled a layer's initialization from its first batch

**Found by** a model acting as tester of the callbacks, with a quantizer whose step size was never initialized. No release was affected.

**Cause.** The evaluation's write to the shared tensor was undone, but not the Python flag that recorded it.

**Fix.** A layer whose tensor is restored also gets the earlier values of its `bool` and `int` attributes.

**Cost.** One pass over the layers' attributes per evaluation, not measured. A flag of another type, in another layer or with only a class default stays set, so the changelog has an upgrade step.

**Test.** `test_layer_initializes_itself_from_a_training_batch_after_evaluate_model` in `tests/client/test_module_kinds.py`.
