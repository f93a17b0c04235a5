# `torch.jit.script` in `on_merged_model` failed with a frozen local BatchNorm

**Found by** a model acting as tester of the clients. 0.3.0 was affected too.

**Cause.** TorchScript compiles a layer's hooks, and those that hold it in evaluation mode were bound methods.

**Fix.** They are functions that TorchScript can compile.

**Cost.** In such an export, the layer always runs in evaluation mode.

**Tests.** `test_hook_can_script_a_module_with_a_frozen_normalization` and the two after it in `tests/client/test_module_kinds.py`.
