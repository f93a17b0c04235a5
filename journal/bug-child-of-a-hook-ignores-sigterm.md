# A child that `evaluate_model` forked ignored SIGTERM

**Found by** a model acting as tester of the clients, as a lead. The test reproduces it. `Pool.terminate` would wait for such a child, but the tester's script for that also stalled without the callback.

**Cause.** The script's handler is deferred until the synchronization ends. A child that is forked meanwhile inherits that, and never reaches the end.

**Fix.** In another process, the deferring handler calls the script's at once.

**Test.** `tests/client/test_torch_termination.py::test_child_of_a_hook_runs_the_handler_of_the_script`.

**Cost.** None.
