# Lightning: a strict `torch.export` in `on_validation_start` ended the trainer

**Found by** a model acting as tester of the clients. The script ran with 0.3.0.

**Cause.** The callback watches that hook's forward passes with global hooks, and a strict export fails with any such hook.

**Fix.** They are removed for the duration of an export in the same thread.

**Cost.** That wraps PyTorch's private `torch.export._trace._export` during the start hooks.

**Test.** The case `strict_export` of `test_start_hook_may_trace_a_layer` in `tests/client/test_lightning.py`.
