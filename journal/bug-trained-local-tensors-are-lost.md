# Trained local tensors were lost, overwritten or stored as NaN

**Found by** models acting as testers of the connectors and of the clients.

**Symptoms.** A head that was frozen at each submission, prototypes in a buffer, and the statistics of a layer that was unfrozen later were not stored, so a restart reset them (accuracy 0.979 to 0.449). One NaN batch destroyed FedBN's statistics and their file. What a validation hook or `on_merged_model` wrote was overwritten. A constant of the study's model replaced a restored tensor.

**Cause.** "Trained" meant `requires_grad` at one moment, or a BatchNorm's buffer name. The snapshot was taken before the hooks.

**Fix.** `LocalState` compares the bytes of every tensor that is not shared with its snapshot. What has changed once is stored, checked for NaN and restored. A change under the committed model becomes part of the committed state, on all ranks. If both the round's training and a validation hook change an element, the training's value continues. A first version kept a hook's whole buffer, and a model acting as tester showed that this dropped the round's training of it. The tester also showed that an EMA loaded inside `use_committed_model` replaced the trained head. A block that leaves other values in most trainable shared parameters has loaded another model, so its local tensors are restored too. That costs one comparison of those parameters per block, in a module with local tensors.

**Rejected.** `_version` misses writes to `.data`. A copy of every tensor would double the host memory of a large backbone, so frozen parameters beyond 256 MiB have only a hash. In the round in which such a parameter first changes, `use_committed_model` shows its current value, and a NaN in it raises.

**Cost.** Up to 256 MiB of copies per rank, and one SHA-256 pass over a larger backbone per round. Not measured.

**Tests.** `tests/client/test_trained_local_tensors.py`, `test_lightning.py::test_validation_hook_sets_a_local_buffer`.
