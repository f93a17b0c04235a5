# Deleting `runs/` restarted a completed trainer

- **Found by** a model acting as tester of the agent.
- **Symptom.** The manual permits the deletion, and the next agent then trained again.
- **Cause.** Only the run's directory recorded its result.
- **Fix.** The runner also writes `last-result.json` beside `runs/`. The next run's creation removes it.
- **Test.** `test_completed_trainer_stays_completed_after_its_runs_are_deleted` in `tests/agent/test_site_conditions.py`.
