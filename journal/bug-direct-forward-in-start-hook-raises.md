# A direct `forward` in a validation's start hook raises

**Found by** a model acting as tester of the callbacks. A module with a max-norm constraint stopped after round 1.

**Cause.** Only changes inside `Module.__call__` were exempt.

**Fix.** The LightningModule's `forward` is wrapped during the start hooks.

**Open.** A direct call of a submodule's `forward` still raises.

**Test.** `test_direct_forward_call_in_a_start_hook_may_clamp_a_parameter`.
