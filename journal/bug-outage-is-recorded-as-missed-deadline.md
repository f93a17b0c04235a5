# The ledger blames the trainer for a short outage

Found by a model acting as tester of the core.

**Trigger.** A site submits first. Its peer is paused across the seal, and resumes during the merge.

**Symptom.** The entry and `GET .../update` say `deadline_missed`, ten minutes before the deadline. That reason also counts toward `has_missed_merges`. A peer that resumes after the commit is recorded as `offline`.

**Cause.** `Planner.get_exclusion_reason` reads the statuses when the entry is built, and gives `DEADLINE_MISSED` to any announced update that is not listed.

**Fix.** The seal records each offline member in `drop_reasons`, which a successor adopts. Such a member keeps its next owner weight, and a reopened collection forgets the reason.

**Cost.** A sealed directive has 3 to 5 more bytes per offline member.

**Test.** `test_outage_during_the_seal_is_not_recorded_as_a_missed_deadline` was an expected failure.
