# A compiled or traced layer crashed in a validation's start hook

**Found by** a model that tested its fix of [direct `forward` calls](bug-direct-forward-in-start-hook-raises.md). Calling a layer of `torch.compile` in `on_validation_start` ended the training with an error of Dynamo. So did `torch.jit.trace`, `torch.export` and `vmap`.

**Cause.** The global forward hooks that compare the shared tensors ran inside the tracer.

**Fix.** They do nothing there. They also keep one key, because each new one caused another compilation, and the ninth raised with `fullgraph`.

**Cost.** If no untraced layer encloses it, a traced layer's constraint of a weight counts as the hook's change, and raises.

**Test.** `test_start_hook_may_trace_a_layer`.
