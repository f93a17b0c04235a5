# `load_model` refuses rounds before the first change of extra state

**Found by** a model acting as tester of the callbacks. It raised for two rounds that the site had scored.

**Cause.** No history was written until something had changed.

**Fix.** Unchanged local extra state enters the history too, if the directory is writable. That costs one file per retained model.

**Test.** `test_load_model_accepts_rounds_before_the_first_change_of_extra_state`.
