# A transient read error after the database's header discarded the only ledger

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** the only member's start moved an intact database to `data/corrupt-*`, and the study stalled at round 0.
- **Cause:** SQLite reports EIO inside a statement as corruption.
- **Fix:** the file `data/other-members` shows that the ledger has another member. Each start and each stored change of members updates it. Without it, the start reads SQLite's files itself, exits with the path on an error, and otherwise checks the database again before it discards it.
- **Rejected:** exiting at every site would end the automatic recovery from a permanently bad sector.
- **Failed attempts:** none.
- **Cost:** a directory of an earlier release has no such file, so a bad sector at its first start needs the operator.
- **Tests:** `tests/storage/test_unreadable_sectors.py` and `tests/faults/test_other_members_flag.py`
