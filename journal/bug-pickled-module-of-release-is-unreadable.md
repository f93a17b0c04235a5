# A module that was pickled under 0.3.0 could not be loaded

**Found by** a model acting as tester of the clients, with `torch.save(module)` in `on_merged_model` and a frozen local BatchNorm layer.

**Cause.** The pickle names that layer's hook, a function that had become a method.

**Fix.** The function exists again.

**Cost.** The function's name must stay, because stored pickles refer to it.

**Test.** `test_hook_in_a_pickled_module_of_an_earlier_release_is_loaded` in `tests/client/test_module_kinds.py`.
