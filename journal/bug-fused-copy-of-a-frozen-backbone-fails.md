# A fused copy of a frozen backbone raised AttributeError

**Found by** a model acting as tester of the clients. The script ran with 0.3.0.

**Cause.** `fuse_modules` moves a BatchNorm's forward hook to another layer, which lacks the attribute of an [earlier fix](bug-frozen-backbone-does-not-compile-with-older-torch.md).

**Fix.** The hook leaves such a layer's mode unchanged.

**Test.** `test_copy_of_a_frozen_normalization_can_be_fused` in `tests/client/test_module_kinds.py`.
