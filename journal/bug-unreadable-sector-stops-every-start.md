# One unreadable sector in SQLite's files stopped every start

- **Found by** a model acting as tester of the storage.
- **Symptom:** with a sector of the log, or the first one of the database or of the log's index, failing with EIO, `run` and the offline commands exited with `Input/output error` each time.
- **Cause:** neither EIO in `database_files.py` nor SQLite's `SQLITE_IOERR_CORRUPTFS` counted as damage.
- **Fix:** both do. The peer moves a database that SQLite cannot read aside, and recovers from the other members. The index holds no data, so the peer replaces it and the commands read without it.
- **Failed attempts:** none.
- **Cost:** an unreadable frame makes the whole database corrupt, so the offline commands read no entry of it. A read error that would have ended later also makes the site count as having lost state. Its files stay in `data/corrupt-*`.
- **Tests:** `tests/storage/test_unreadable_sectors.py`.
