# A secure round never committed if the disks saved its sums slowly

**Found by** a model acting as tester of slow disks. It was a known issue with a strict expected failure.

**How it showed.** If the disks needed over 20 s longer than the network for the masked sums, the leader logged "the merge makes no progress", reassigned the chunks and resigned. Each new plan restarted the files, so no list was decided.

**Cause.** `processed_chunk_count` counted only fetched and hashed chunks. Between the last copy and the synced file, nothing rose.

**Fix.** `MaskedSumBackup` has a counter of `ProgressMarks` for each plan, which counts the appended chunks. That alone passes the old test, but not a real disk: the page cache takes the file at once, and the whole wait is then in one `fsync`. So the writer first waits for the writeback in windows of 4 MiB, and each one counts too. A frozen disk still makes no progress, and a plan that returns adds nothing below its mark.

**Tests.** `tests/simulator/test_slow_masked_sums.py`, with slow appends and with a slow writeback. Both fail without the fix.

**Cost.** One job per 4 MiB of the file. The writeback of all windows has already started, so the disk's queue is as deep as before.
