# A transient read error after the database's header discards the ledger (open)

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** the only member's start moved an intact database to `data/corrupt-*`, and the study stalled at round 0.
- **Cause:** SQLite reports EIO inside a statement as corruption.
- **No fix was tried.** Exiting instead would end the automatic recovery from a permanently bad sector, which is inside the fault model. Only the unreadable ledger shows whether another member can supply it.
- **Test:** the expected failure `test_transient_read_error_after_the_header_loses_no_state` in `tests/storage/test_unreadable_sectors.py`
