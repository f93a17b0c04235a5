# A site whose disk fails every write counted as a voter

**Found by** a model acting as tester of the storage, as a lead. Reproduced in the simulator.

**How it showed.** A file system that turns read-only after an error answers every write at once. The peer kept sending heartbeats, reported `voting: true`, and no peer warned about its disk.

**Cause.** The disk watchdog started a probe only after a slow job, and took a failed probe for a completed write.

**Fix.** A disk error starts a probe too, and a probe stays pending while it gets `EIO`, `EROFS`, `EPERM`, `EACCES` or `ESTALE`. The rule for hung disks then applies: the peers warn with `disk_stalled`, and the site is offline until a probe succeeds. A stalled site no longer reports `voting`.

**A gap in the first fix.** A model acting as tester of the fix found that the site still counted if the quorum needed it, because such a member is never suspected. That suits a slow disk, which may yet vote. The status now tells a failed disk from a slow one, and the quorum leaves it out. The first fix also missed `EPERM`. A further tester found that, with several groups, such a member counted itself whenever it campaigned, so it now starts no ballot.

**Cost.** The members no longer count the models on such a disk as copies. `export` still reads them.

**Test.** `tests/simulator/test_failing_disk.py` fails in all 12 cases without the fix. Three real peers with an aborted ext4 file system under one of them gave the warning at both ends.

**The vote witness.** A member whose `vote_witness` refused writes still counted as a voter, without a warning, because the probe wrote only to the data directory. The probe now repeats the witness's failed rename, under a lock that each vote holds. While that rename is pending, the device's other writes are no sign of life. A hidden probe file was rejected: a full share can refuse it and permit the rename, or the reverse. `test_member_whose_vote_witness_refuses_writes_counts_as_no_voter` was an expected failure, and now also covers a full witness and the recovery.
