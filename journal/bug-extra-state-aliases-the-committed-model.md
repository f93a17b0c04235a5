# The training changed the committed model through `set_extra_state`

**Found by** a model acting as tester of the clients. A checkpoint had 7 for a committed 4, and the final module 14 for 12.

**Cause.** `load_state_dict` passed the callback's copy of the committed tensor to `set_extra_state`, which kept it.

**Fix.** `load_tensors` clones each tensor that is neither a parameter nor a buffer.

**Cost.** One copy of those tensors per load.

**Test.** `test_extra_state_shares_no_memory_with_the_committed_model`.
