# After a restart, the ranks differed in a submodule from `evaluate_model`

**Found by** a model acting as tester of the clients.

**Cause.** Only rank 0 discarded the [deferred tensors](bug-restart-overwrites-an-added-submodule.md) that a hook had replaced. The other ranks loaded them.

**Fix.** Each rank discards them when it adopts rank 0's changes.

**Test.** `test_restarted_ranks_agree_on_a_submodule_of_evaluate_model` in `tests/client/test_module_kinds.py`.
