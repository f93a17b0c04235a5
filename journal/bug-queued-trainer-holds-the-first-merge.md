# A queued trainer held the first merge silently

- **Found by** a model acting as tester of the agent.
- **Symptom.** One site's occupied slot or pending Slurm job stopped a study. No site warned, and `end-training` did not end the wait.
- **Cause.** The first merge waits for queued sites [by design](agent.md), and that state suppressed `no_merge` without a replacement.
- **Fix.** The leader no longer waits for a site that has run `end-training`. `trainer_queued` names the sites, the cause and that remedy.
- **Not chosen.** An automatic limit. A slot can be occupied for a whole study, so any limit lets a short fold finish without that site. Without the wait, only 4 of 10 merges had every site.
- **Tests.** `test_trainer_that_stays_queued_raises_a_warning` and its neighbors in `tests/agent/test_reports.py`. The one before it required no warning in this state, and now requires exactly this one.
- **Limit.** A leader of 0.5.0 still waits after `end-training`.
