# Lightning: `module.log` in a hook ended a trainer that stopped inside a round

**Found by** a model acting as tester of the clients. In `evaluate_model`, the error also cost the last update. 0.3.0 was affected too.

**Cause.** The last synchronization runs in `on_train_end`, where Lightning refuses `log`.

**Fix.** It runs under the hook name of the other rounds. The training loop has ended by then, so do not expect the value in a logger.

**Test.** `test_hook_may_log_in_the_round_of_an_early_stop` in `tests/client/test_lightning.py`.
