# A script's global named `type` crashed a forward pass in a validation's start hook

**Found by** a model acting as tester of the callbacks. 0.3.0 was not affected.

**Cause.** The wrapper of a `forward` runs with the script's globals, for TorchScript, and used `type` and `isinstance`.

**Fix.** It uses only the variables of its closure.

**Cost.** None.

**Test.** `test_forward_pass_in_a_start_hook_ignores_a_global_that_shadows_a_builtin`.
