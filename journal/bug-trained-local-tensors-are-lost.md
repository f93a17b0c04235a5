# Trained local tensors were lost, overwritten or stored as NaN

**Found by** models acting as testers of the connectors and of the clients.

**Symptoms.** A head that was frozen at each submission, prototypes in a buffer, and the statistics of a layer that was unfrozen later were not stored, so a restart reset them (accuracy 0.979 to 0.449). One NaN batch destroyed FedBN's statistics and their file. What a validation hook or `on_merged_model` wrote was overwritten. A constant of the study's model replaced a restored tensor.

**Cause.** "Trained" meant `requires_grad` at one moment, or a BatchNorm's buffer name. The snapshot was taken before the hooks.

**Fix.** `LocalState` compares the bytes of every tensor that is not shared with its snapshot. What has changed once is stored, checked for NaN and restored. A change under the committed model becomes part of the committed state, on all ranks. If both the round's training and a validation hook change an element, the training's value continues. A first version kept a hook's whole buffer, and a model acting as tester showed that this dropped the round's training of it. The tester also showed that an EMA loaded inside `use_committed_model` replaced the trained head. A block that leaves other values in most trainable shared parameters has loaded another model, so its local tensors are restored too. That costs one comparison of those parameters per block, in a module with local tensors.

**Rejected.** `_version` misses writes to `.data`. A copy of every tensor would double the host memory of a large backbone, so frozen parameters beyond 256 MiB have none in memory. A gradient hook copies one that has only a hash before its first step; the hook is registered while `requires_grad` is briefly set, and outlasts the flag.

**Large frozen parameters.** No hook precedes a direct write, as to a momentum encoder, and a hash cannot restore values. In the round of that first write, `use_committed_model` showed the current value, and a NaN raised. Each rank now copies these parameters to an unnamed file in its state directory, and moves a copy into the snapshot once the parameter differs from it. That costs their size on the disk per rank, one write at the start, and a comparison four times per round and twice per validation or checkpoint, instead of one hash per round. For 1 GiB on a heavily loaded machine with four threads, the write took 6 s, a comparison 0.6 to 0.9 s, and the hash 0.9 s.

**Open.** Without a writable state directory, or if the copy would leave less than 1 GiB and three times its size free, the parameters still have only a hash, and the callback warns. Refusing would stop every LoRA trainer on such a machine. A copy in memory, if it can be allocated, was tried: it passed `test_committed_state_has_a_large_frozen_parameter_that_was_just_overwritten`, but a trainer with a backbone of 1 GiB and 2 GiB left under its limit then failed to allocate 1.25 GiB. The training's peak is unknown when the copy is made. Pages that the kernel may reclaim (`MADV_FREE`) were not tried.

**Open.** A model acting as tester of the clients showed that a validation's reset of a buffer is lost in the elements that the training has changed. A block that turns -1 into -2 may have assigned or subtracted, and the training's value must be dropped in one case and kept in the other. Both rules were tried, and each failed a tester's script. Leaving such a buffer out of the committed state would score the committed model with later values. The callback warns if the block changed such an element. A later fix keeps a block's change of a whole tensor to zeros, or of several floats to ones, because an accumulation rarely gives those values. That covers `zero_` and `reset_running_stats`. A reset to the committed value changes no byte, and a version counter cannot tell it from a `clamp_` in a forward pass.

**Resets in place.** While a block holds local tensors that the round has trained, `Tensor.zero_` and `Tensor.fill_` record which of them they overwrite (`torch/tensor_resets.py`). Those keep the block's values, unless it has restored a backup. A `TorchFunctionMode` was rejected without a trial, because it runs for every operation and disables the fast path of attention. No fix is possible for an assignment or a `copy_` of the committed values, which is also how a script restores a backup. Test: `test_only_a_reset_replaces_the_training_of_a_local_buffer`.

**Extra state.** The same tester showed that a restart reset what a layer keeps in `get_extra_state`. Changed values are now in the file's metadata, which costs their serialization at each write.

**Cost.** Up to 256 MiB of copies in memory per rank. Not measured.

**Tests.** `tests/client/test_trained_local_tensors.py`, `test_lightning.py::test_validation_hook_sets_a_local_buffer`.
