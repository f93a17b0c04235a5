# A study without a merge took a running trainer's slot

- **Found by** a model acting as tester of the agent.
- **Symptom.** After `code propose` or another change, a new study with an earlier name interrupted one in progress.
- **Cause.** The rank counted every committed round as progress.
- **Fix.** The peer tells its agent whether the study has merged.
- **Limit.** If two sites rank two studies differently, each waits for the other permanently. So a study with an online member of 0.5.0 keeps the old rank. So does one with several groups, where a peer does not hear every member's version.
- **Tests.** `test_study_without_a_merge_preempts_no_running_trainer` and the test after it in `tests/agent/test_site_conditions.py`.
