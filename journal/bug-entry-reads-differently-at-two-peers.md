# A committed entry read differently at two peers

**Found by** a model acting as tester of earlier leads.

**Symptom and cause.** `deadline_extended_for` named a learner by the newest state, so its fingerprint became a name once a later round admitted it.

**Fix.** The names come from the members before and after that round only.

**Cost.** A learner that a later round admits stays a fingerprint in that entry's description.

**Test.** `test_admission_of_a_learner_changes_no_earlier_description` in `tests/cli/test_incomplete_ledgers.py`.
