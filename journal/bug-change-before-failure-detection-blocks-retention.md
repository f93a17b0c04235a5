# A change before a failure's detection blocks `retention`

**Found by** a model acting as tester of markers and full disks.

**Symptom.** One of three disks is full, a healthy follower is paused, and a change of settings is approved 0.5 s later. A later change of `retention` does not commit, and `undecidable_round` names the remedy. With the approval after 8 s, it commits.

**Cause.** `EntryBuilder._can_majority_store` counts the paused member until its failure timeout. The leader proposes an entry for which the full site cannot vote, and its own vote binds all later ballots.

**Still open.** No fix tried yet. The tester's idea for [the related stall](bug-non-voter-counts-as-storing.md), to count only the ballot's voters, may not cover this one, because the paused member is a voter.
