# A stop for new code counted as a crash

- **Found by** a model acting as tester of the agent, after one failure of `test_crashes_back_off_and_a_completed_trainer_is_not_restarted`. That run's assertion was not recorded, but its logs fit this cause.
- **Symptom.** The agent logged a warning and briefly reported `restarting`, with the old trainer's exit code.
- **Cause.** The runner also stops its trainer for new code. If it was faster than the agent, the run had no stop request.
- **Fix.** The runner records the request.
- **Test.** `test_stop_by_the_runner_after_new_code_is_no_crash` pauses the agent, so the runner is always first.
