# `load_model` refused a round whose added submodule the last update lacked

**Found by** a model acting as tester of the clients. The script ran with 0.3.0.

**Cause.** The history's tensors were filtered with the added submodules of the last update.

**Fix.** That list accumulates across updates and restarts.

**Test.** `test_load_model_accepts_a_round_whose_submodule_was_removed_later` in `tests/client/test_module_kinds.py`.
