# One unreadable sector in SQLite's files stops every start (partly fixed)

- **Found by** a model acting as tester of the storage.
- **Symptom:** with a sector of the log, or the first one of the database or of the log's index, failing with EIO, `run` and the offline commands exited with `Input/output error` each time, without a path.
- **Cause:** EIO in `database_files.py` does not count as damage.
- **Fix:** the index holds no data, so the peer replaces it and the commands read without it. For the other two files, the error names the path.
- **Failed attempt:** 43b1334 also moved an unreadable database or log aside. A second model acting as tester showed that one transient error then discards the only member's intact ledger, and stalls the study for good. That was worse, and is undone.
- **Second fix:** the header and the log now follow the [later rule](bug-transient-page-error-discards-the-ledger.md) for all other pages. The start retries for 7.5 s, and sets the files aside only in a running study with other members. A synced write must succeed first, because the header's read is the first to fail when a whole device is away.
- **Cost:** a site whose reads alone fail for longer than that downloads the ledger again.
- **Still open:** a sole member's or a finished study's start [needs the operator](bug-permanent-page-error-stops-the-start.md).
- **Tests:** `tests/storage/test_unreadable_sectors.py`. `test_unreadable_sector_counts_as_lost_state` was an expected failure.
