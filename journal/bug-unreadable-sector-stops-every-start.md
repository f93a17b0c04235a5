# One unreadable sector in SQLite's files stops every start (partly fixed)

- **Found by** a model acting as tester of the storage.
- **Symptom:** with a sector of the log, or the first one of the database or of the log's index, failing with EIO, `run` and the offline commands exited with `Input/output error` each time, without a path.
- **Cause:** EIO in `database_files.py` does not count as damage.
- **Fix:** the index holds no data, so the peer replaces it and the commands read without it. For the other two files, the error names the path.
- **Failed attempt:** 43b1334 also moved an unreadable database or log aside. A second model acting as tester showed that one transient error then discards the only member's intact ledger, and stalls the study for good. That was worse, and is undone.
- **Cost:** none.
- **Tests:** `tests/storage/test_unreadable_sectors.py`, with the expected failure `test_unreadable_sector_counts_as_lost_state`.
