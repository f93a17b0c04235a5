# A late site that a merge needed was never admitted

- **Found by:** a model acting as tester of [an earlier fix](bug-late-approvals-use-up-max-rounds.md), which caused it.
- **How it showed:** two founders of a study with `max_rounds` had ended their training. The only site with data approved late, started its agent, and stayed a learner.
- **Cause:** the admission got its own entry only if some trainer ran, and an agent starts none before the admission.
- **Fix:** it also gets one if ended, lost or refused trainers leave the members short of `min_updates`, and the late sites make up for that.
- **Second case:** another model acting as tester showed the same stall with founders that neither start nor end their training. A learner's agent now reports `waiting` once the code is approved. The admission gets its entry if such sites suffice for a merge, and no member's agent waits for a slot.
- **Cost:** founders that start over two intervals after such an agent have one round less. The late site's agent and the leader both need the fix.
- **Tests:** `test_late_site_needs_no_running_trainer_if_the_members_have_ended_their_training`, `test_waiting_agent_gets_its_site_admitted_if_only_that_permits_a_merge` and `tests/agent/test_learner_report.py`
