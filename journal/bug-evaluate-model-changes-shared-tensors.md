# What `evaluate_model` wrote to shared tensors was submitted

**Found by** a model acting as tester of the clients: another site read 64 validation samples from a committed buffer, and a quantization range followed a validation outlier. 0.3.0 was affected too.

**Cause.** The function runs before the update is taken, and before `on_merged_model`. Only an embedding's `max_norm` was undone.

**Fix.** The shared tensors are compared after each call and restored, with one warning per tensor.

**Cost.** Four comparisons and one copy of the shared tensors per round, on each rank. Not measured. A calibration of a shared tensor in `evaluate_model` is discarded too, because it cannot be told from a sample. What `on_merged_model` writes still counts as training.

**Test.** `test_evaluate_model_changes_neither_an_update_nor_the_merged_model` in `tests/client/test_module_kinds.py`.
