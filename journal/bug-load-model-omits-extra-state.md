# `load_model` left local extra state at the module's value

**Found by** a model, as a lead from reading the code, and reproduced on a real peer: with `genesis_path`, a layer's offset stayed 0 instead of 4, without a warning.

**Cause.** The history had only tensors, and `load_model` did not count the extra state in the site's last file as trained.

**Fix.** Each file of the history has the extra state with which its model was scored. `load_model` restores it, and raises if it has changed at the site and that file is missing.

**Cost.** Up to three more serializations of the extra state per round, and its size per retained model. Not measured.

**Test.** `tests/client/test_trained_local_tensors.py::test_load_model_restores_the_extra_state_that_was_scored`.
