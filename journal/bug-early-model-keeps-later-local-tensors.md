# `load_model` of an early round left local tensors of later rounds in the module

**Found by** a model acting as tester of the clients, by reading, and reproduced.

**Cause.** A file of the history lacks the tensors that were first trained later, and nothing compared those that may differ between sites.

**Fix.** The file has the hashes of such tensors, unless the genesis has them. `load_model` raises if the module has other values, which it cannot restore, and advises a new module.

**Cost.** Each round hashes the untrained local tensors that have no hash in the genesis, up to the 256 MiB of frozen parameters that are copied. Not measured.

**Test.** `tests/client/test_trained_local_tensors.py::test_load_model_does_not_leave_a_local_tensor_of_a_later_round`.
