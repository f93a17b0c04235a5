# `trainer.evaluate()` in `evaluate_model` lacked `epoch`

**Found by** a model acting as tester of the clients: a KeyError in a script that ran with 0.3.0.

**Cause.** `Trainer.log` was disabled there, but it adds to the metrics in place, and so may a subclass's.

**Fix.** `log` runs without callbacks, and its records are removed from `log_history`.

**Cost.** A subclass whose `log` writes to its own destination records the scores of the local weights, as in 0.3.0 (`test_log_of_a_subclass_gets_no_score_of_evaluate_model`, expected to fail). The same call adds its metrics, so omitting it brings the KeyError back.

**Test.** `test_evaluate_model_gets_what_log_adds_but_leaves_no_record` in `tests/client/test_transformers.py`.
