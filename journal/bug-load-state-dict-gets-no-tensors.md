# A module's own `load_state_dict` was called without tensors

**Found by** a model acting as tester of the clients: a method that reads the head's shape raised `KeyError` in `on_train_begin`. 0.3.0 was not affected.

**Cause.** The stored local tensors were loaded even if there were none.

**Fix.** `load_tensors` skips that call. A module with local tensors still gets partial states, as in 0.3.0.

**Cost.** None.

**Test.** `test_load_state_dict_gets_no_empty_state` in `tests/client/test_module_kinds.py`.
