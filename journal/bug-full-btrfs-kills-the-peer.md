# A peer died of SIGBUS on a full Btrfs (partly fixed)

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** the peer died within seconds, without a log line.
- **Cause:** SQLite maps the log's index, and Btrfs needs a new block for each write to a clean page.
- **Fix:** the peer and the offline commands create that file with `FS_NOCOW_FL`.
- **Failed attempt:** the first version skipped an existing index. A model acting as tester of the storage showed the crash after a restore and after an upgrade. After its scan for damage, the start now empties an index that no process uses, and sets the flag.
- **Rejected:** the flag on all of `data/`, which would drop Btrfs's checksums for the ledger and the models.
- **Cost:** none.
- **Open:** a snapshot shares the blocks, so the next write copies them.
- **Test:** `tests/storage/test_copy_on_write.py`, which needs btrfs-progs and a kernel that honors the flag for a mapped write. Its case `snapshot` is an expected failure.
