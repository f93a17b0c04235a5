# A secure round never committed if the disks saved its sums slowly

**Found by** a model acting as tester of slow disks. It was a known issue with a strict expected failure.

**How it showed.** If the disks needed over 20 s longer than the network for the masked sums, the leader logged "the merge makes no progress", reassigned the chunks and resigned. Each new plan restarted the files, so no list was decided.

**Cause.** `processed_chunk_count` counted only fetched and hashed chunks. Between the last copy and the synced file, nothing rose.

**Fix.** `MaskedSumBackup` has a counter of `ProgressMarks` for each plan, which counts the appended chunks. That alone passes the old test, but not a real disk: the page cache takes the file at once, and the whole wait is then in one `fsync`. So the writer first waits for the writeback in windows of 4 MiB, and each one counts too. A frozen disk still makes no progress, and a plan that returns adds nothing below its mark.

**Tests.** `tests/simulator/test_slow_masked_sums.py`, with slow appends and with a slow writeback. Both fail without the fix.

**Cost.** One job per 4 MiB of the file. The writeback of all windows has already started, so the disk's queue is as deep as before.

**One slow disk.** A model acting as tester of secure rounds found that a single slow disk now holds the round for its whole save. With four real peers, a model of 70 MiB and one disk of 0.35 MB/s, the round took 111 s, against 32 s in 0.5.0 and 4 s without masks. With 30 MiB and 0.25 MB/s, it took 66 s against 70 s. 0.5.0 took the wait for a stall, and gave all chunks to the leader until a plan avoided that disk. That remedy sends every update to one owner, so it does not suit a large study.

A plan without the slow holder would repeat a part of every upload. Instead, the member reports its plan from memory, as after a failed write, one failure timeout after the other members' files suffice: over half of the group has saved its shares, and another holder each of its sums. The first such report implies a saved copy, so a power loss of all members loses nothing. The leader is unchanged. The cost is that such a sum may have one copy on a disk instead of three. A study of two members, and slow disks at half of a group, still wait. The tests are `test_secure_round_does_without_a_minority_of_slow_disks` and the one after it. With four real peers, a model of 24 MB and one disk of 0.3 MB/s, two rounds took 10 and 9 s.

**Still open.** A model acting as tester of stalls found in the simulator that the round also waits if all holders of one sum are slow, as three of seven members can be. Only a new plan avoids them. `test_secure_round_does_without_the_slow_disks_of_all_holders_of_one_sum` is an expected failure. With fewer saved copies, a restart of all members together with the loss of one fast member can also end in `sum_unrecoverable`.
