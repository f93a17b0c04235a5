# After a change of the members, a lost disk's record overrides an acknowledged one

**Found by** a model acting as tester of proposals, as a lead. Reproduced in the simulator.

**How it showed.** A site had reserved sequence numbers on three of five members, and one of those was replaced. It then stored a score or an approval at one member, and lost its disk. While that member was away, the new disk's correction was acknowledged. The member returned, and the earlier value won everywhere.

**Cause.** Reservations reached the next members only by gossip. Without it, the new disk reserved the same numbers again.

**Fix.** Each change of the members starts a range of 2^32 sequence numbers, which the state alone determines. A later reservation therefore exceeds all those of earlier members, without reading them. A range holds 4,096 reservations, of which a process needs one. A site that uses them up between two changes depends on gossip again.

**Rejected.** Entries or the transfer of scores could carry the reservations, but every change of the members would then grow or wait.

**Cost.** None.

**Test.** `test_unacknowledged_record_of_a_lost_disk_loses_after_a_change_of_the_members`.
