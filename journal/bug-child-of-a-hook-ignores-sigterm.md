# A process pool in `evaluate_model` hung a trainer that handles SIGTERM

**Found by** a model acting as tester of the clients: the trainers blocked in `Pool.terminate`.

**Cause.** The script's handler is deferred until the synchronization ends. A child that is forked meanwhile inherits that, and never reaches the end.

**Fix.** In another process, the deferring handler calls the script's at once.

**Test.** `tests/client/test_torch_termination.py::test_child_of_a_hook_runs_the_handler_of_the_script`.
