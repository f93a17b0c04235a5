# A full disk and a site that cannot vote stalled a study

**Found by** a model acting as tester of markers and full disks.

**Symptom.** One of three disks is full. Another site returns wiped, or rebooted while an approved change waits. No round and no change of `retention` committed although every member was online, and there was no `undecidable_round`. The same stall followed a change that became due after a site had failed silently, but before the failure was detected.

**Cause.** One vote for an entry binds every later ballot of its instance. The leader proposed an entry that needed the full site's vote, because it counted a member that could not vote, or that had failed, among those with space. Neither the decision that records the returned disk nor a change of `retention` could then be proposed.

**Fix.**

| Case | Rule |
|---|---|
| A member cannot vote | The seal, the proposal and phase 1 count only the ballot's voters. A merged list that they cannot store is discarded. A decided list of a secure round waits for the decision that records the disk. |
| A member has failed silently | While a voter's disk is full, the leader proposes only after a majority with space has sent a heartbeat since the entry became ready. |
| The vote exists, and the member returns rebooted | The leader starts an all-member ballot, in which that member votes. `spec/consensus.pml` lets such a ballot start at any time. |

A first version took a merge result as a sign of life. Six of 48 random schedules still stalled, because members merge a predicted list long before the seal.

**Still open.** If the vote exists and the member returns wiped, the round waits for space on the full disk, and `undecidable_round` says so. That needs a failure between the proposal and the commit, or in a secure round after the decision of the list. An all-member ballot could finish the round, but the wiped disk would be in a certificate before the ledger has recorded it, which the checker's `unrecorded_voter` forbids. [The other ways around the vote](bug-full-disk-cannot-apply-retention.md) break a promise too.

**Cost.** While a voter's disk is full, each entry waits up to one heartbeat interval. While the voters with space are no majority, nothing is merged until the returned disk is recorded. If a member fails during the all-member ballot, the round waits as it did before.

**Tests.** In `tests/simulator/test_full_disk.py`, those with `reboot`, `wiped` or `undetected` in their names. `test_undecided_merge_on_a_full_disk_commits_when_the_absent_site_returns_wiped` is expected to fail. With three real peers and a full ext4 volume, the first wipe stalled for 60 s without the fix. With it, four rounds followed within 8 s of each of three wipes and three reboots.
