# A direct `forward` in a validation's start hook raises

**Found by** a model acting as tester of the callbacks. A module with a max-norm constraint stopped after round 1.

**Cause.** Only changes inside `Module.__call__` were exempt.

**Fix.** During the start hooks, each `forward` whose code may write a parameter is wrapped where it is defined: one that uses `data`, or an in-place operation with `no_grad` or `detach`.

**Failed attempts.** A subclass of the LightningModule missed its layers, and a model acting as tester of the clients showed that it broke `to_torchscript` and `inspect.signature`. The wrapper now has the function's signature and globals, and most modules get none.

**Cost.** A directly called `forward` that constrains a weight only through another function still raises. Call the layer itself there.

**Tests.** The three `test_direct_forward_call_*` and `test_start_hook_may_script_the_module` in `tests/client/test_lightning.py`.
