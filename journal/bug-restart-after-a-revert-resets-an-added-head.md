# A restart after a revert reset an added local head

**Found by** a model acting as tester of the clients: the loss was 5.90 instead of 0.48.

**Cause.** After a revert, only layers that an optimizer held got their stored tensors. That omitted a BatchNorm without parameters, and a head whose optimizer did not exist yet.

**Fix.** That condition is removed.

**Cost.** A restart again [restores an added average of undone rounds](bug-restart-restores-an-average-of-undone-rounds.md).

**Test.** `test_restart_after_a_revert_restores_a_whole_added_head` in `tests/client/test_module_kinds.py`.
