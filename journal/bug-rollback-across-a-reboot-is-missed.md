# A rollback to a snapshot from before a reboot was missed

Found by a model acting as tester of the core.

**Symptom.** Three volumes were rolled back without a reboot, to snapshots from before the last one. The peers counted as rebooted, and committed five rounds again.

**Cause.** `check_marker` compared the sequences only if the incarnations were equal, and each reboot draws a new one.

**Fix.** A marker that is ahead is a rollback, whatever its incarnation. Two siblings came with it. The start after a rollback wrote the lower sequence to the marker, which hid a second rollback to the same snapshot; the disk now takes the marker's sequence. And a new directory can get the inode of a deleted one, so the marker holds the directory's birth time, and is ignored if that differs.

**Cost.** None.

**Tests.** `test_marker_shows_a_rollback_to_a_snapshot_from_before_a_reboot`, `tests/storage/test_copies.py`, and the rules `MARKER_SPANS_INCARNATIONS` and `MARKER_NEVER_DECREASES` of the model check.
