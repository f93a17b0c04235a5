# With PyTorch 2.6, `torch.compile(fullgraph=True)` failed on a frozen local BatchNorm

**Found by** a model acting as tester of the clients. So did `torch.export`. Both ran with 0.3.0.

**Cause.** The [hooks for TorchScript](bug-torchscript-export-fails-with-a-frozen-backbone.md) kept the layer's mode in a `WeakKeyDictionary`, which that version cannot trace.

**Fix.** The mode is an attribute of the layer. The tester's script passes with PyTorch 2.6.0.

**Test.** `test_compiled_module_keeps_a_frozen_normalization_in_one_graph` in `tests/client/test_module_kinds.py`. It cannot show this bug with the current PyTorch.
