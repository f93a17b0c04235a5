# A trained submodule from `on_train_start` was never shared, without a warning

**Found by** a model acting as tester of the clients, as a lead.

**Cause.** A study's tensors are fixed, so any later one is local.

**Fix.** No study can share it, and a refusal would end scripts of 0.3.0 that train a local head this way. The first update warns about each new parameter that an optimizer holds.

**Test.** `test_trained_submodule_that_the_study_lacks_is_reported_once` in `tests/client/test_module_kinds.py`.
