# Late approvals finished an untrained study

- **Found by:** a model acting as tester of the user's workflow.
- **How it showed:** three of seven sites approved a study with `max_rounds = 3` after its start, before any trainer ran. Each admission committed a round, and the study finished with its initial model.
- **Cause:** format 5 counts every entry with a change toward `max_rounds`, and the leader gave each approved admission an entry at the next deadline.
- **Fix:** in a consortium's study with `max_rounds`, the admission of a new site waits for an entry that counts anyway (`replica/late_admissions.py`). The waiting admissions share one entry of their own if the study has too few members to merge, or if a trainer runs and the round stays stalled for two intervals.
- **Rejected:** not counting such entries, which changes what an entry computes, and so needs a new format.
- **Cost:** a late site misses the first merge, and contributes no statistic before it.
- **Still open:** an operator's change that commits without updates, such as `study resume`, counts as a round.
- **Tests:** `tests/simulator/test_late_admissions.py`. The expected failure there shows what is still open.
