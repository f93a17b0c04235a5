# A change before a failure's detection blocks `retention`

**Found by** a model acting as tester of markers and full disks.

**Symptom.** One of three disks is full, a healthy follower is paused, and a change of settings is approved 0.5 s later. A later change of `retention` does not commit, and `undecidable_round` names the remedy. With the approval after 8 s, it commits.

**Cause.** `EntryBuilder._can_majority_store` counts the paused member until its failure timeout. The leader proposes an entry for which the full site cannot vote, and its own vote binds all later ballots.

**Fix.** While a voter's disk is full, the leader proposes only after a majority with space has sent a heartbeat since the entry became ready. [The related stall](bug-non-voter-counts-as-storing.md) has the failed first version, and the case that remains.

**Cost.** While a voter's disk is full, each entry waits up to one heartbeat interval.

**Test.** `test_change_that_is_due_after_an_undetected_failure_does_not_block_a_retention_policy`.
