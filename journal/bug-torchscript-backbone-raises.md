# A frozen local TorchScript backbone with BatchNorm could not start

**Found by** a model acting as tester of the clients. 0.3.0 was affected too.

**Cause.** Forward hooks hold such a layer in evaluation mode, and a scripted layer accepts none.

**Fix.** For such a layer, global hooks switch the mode around each call of a scripted module that contains it.

**Cost.** Two hook calls per such layer in every call of a module. Not measured. A direct call of a scripted method runs no hook, so the statistics then count as trained unless the script calls `eval()`.

**Test.** `test_frozen_torchscript_backbone_keeps_its_statistics` in `tests/client/test_module_kinds.py`.
