# A restore with `rsync`, or a snapshot on another device, passed as a reboot

Found by a model acting as tester of [the fix for outdated member sets](bug-outdated-member-set-forks-the-study.md). Both forked a grown study.

**Causes.** `rsync -a` skips unchanged files. It replaced only SQLite's log, or with `--inplace` overwrote the database, so the identity stayed the same. And a marker's name includes the device, so a snapshot that was attached as a new volume did not find the marker that was ahead of it.

**Fix.** Each start, and each vote that changes the members, renews the stamp. An earlier database then names a stamp that no longer exists, whichever files are restored. There are two stamps, because with one a power loss between the stamp and the database would look like a restore. A start without a marker also reads the markers with its path and birth time.

**Cost.** Two more `fsync` calls at a start and at such a vote. Renewing the stamp at every vote would put them on each round's critical path.

**What remains.** A restore of only SQLite's files, to a time after the last start and the last change of members, still passes as a reboot if the machine has rebooted. It forks only if a majority of the current members does that at once.

**A regression of the same change.** A model file that could not be opened, because its inode was damaged, prevented every start. It is now left to the scrub.

**Tests.** In `tests/storage/test_copies.py`: `test_database_from_before_*`, `test_marker_from_another_device_shows_a_rollback` and `test_model_file_that_cannot_be_opened_does_not_prevent_the_start`.
