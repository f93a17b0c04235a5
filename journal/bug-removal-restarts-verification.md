# Each approved removal restarted the verification for all

Found by reading the code behind the [slow rounds with churn](approvals-at-scale.md).

**Symptom.** A removal needs a majority that has read its copies since the approval. If further removals were approved faster than a peer reads its archive, none of them was applied. With reads of 20 s and a second approval after 15 s, the first removal waited for the second.

**Cause.** `RemovalReadiness` had one verification, and replaced it at each new approval.

**Fix.** Each removal keeps the verification that began with its approval, and the oldest runs first. A later one still excludes every leaver from its surveys, and a change of the members still discards all surveys.

**Test.** `test_later_approval_of_a_removal_does_not_restart_the_verification_for_an_earlier_one`.
