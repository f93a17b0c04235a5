# A site whose disk fails every write counted as a voter

**Found by** a model acting as tester of the storage, as a lead. Reproduced in the simulator.

**How it showed.** A file system that turns read-only after an error answers every write at once. The peer kept sending heartbeats, reported `voting: true`, and no peer warned about its disk.

**Cause.** The disk watchdog started a probe only after a slow job, and took a failed probe for a completed write.

**Fix.** A disk error starts a probe too, and a probe stays pending while it gets `EIO` or `EROFS`. The rule for hung disks then applies: the peers warn with `disk_stalled`, and the site is offline until a probe succeeds. A stalled site no longer reports `voting`.

**Cost.** The members no longer count the models on such a disk as copies. `export` still reads them.

**Test.** `tests/simulator/test_failing_disk.py` fails in all 12 cases without the fix. Three real peers with an aborted ext4 file system under one of them gave the warning at both ends.
