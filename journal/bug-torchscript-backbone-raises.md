# A frozen local TorchScript backbone with BatchNorm could not start

**Found by** a model acting as tester of the clients. 0.3.0 was affected too.

**Cause.** Forward hooks hold such a layer in evaluation mode, and a scripted layer accepts none.

**Fix.** Such a layer stays in evaluation mode, also after `train()`, until the training ends or the script unfreezes it.

**Failed attempt.** Global hooks alone switched the mode around each call. An exported method runs none, so the statistics drifted silently, as a model acting as tester of the callbacks showed.

**Cost.** One hook call per such layer in every call of a module. Not measured. If only exported methods are called, an unfrozen layer updates its statistics from the next `train()` on.

**Test.** `test_frozen_torchscript_backbone_keeps_its_statistics` in `tests/client/test_module_kinds.py`.
