# A peer died of SIGBUS on a full Btrfs (partly fixed)

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** the peer died within seconds, without a log line.
- **Cause:** SQLite maps the log's index, and Btrfs needs a new block for each write to a clean page.
- **Fix:** the peer and the offline commands create that file with `FS_NOCOW_FL`.
- **Rejected:** the flag on all of `data/`, which would drop Btrfs's checksums for the ledger and the models.
- **Cost:** none.
- **Open:** a snapshot shares the blocks, so the next write copies them. An index that an earlier release has left lacks the flag until a clean stop deletes it.
- **Test:** `tests/storage/test_copy_on_write.py`, which needs `mkfs.btrfs`. Its case `snapshot` is an expected failure.
