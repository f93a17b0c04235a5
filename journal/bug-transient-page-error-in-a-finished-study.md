# A transient read error discarded a finished study's ledger

- **Found by** a model acting as tester of the storage.
- **Symptom:** after one EIO during its start, a site stayed at round 0 while the other members were stopped.
- **Cause:** the [earlier fix](bug-transient-page-error-discards-the-ledger.md) assumed that the other members can supply the ledger.
- **Fix:** the final entry and each later start delete `data/other-members`.
- **Failed attempts:** none.
- **Cost:** a permanently bad sector in a finished study [needs the operator](bug-permanent-page-error-stops-the-start.md).
- **Still open:** a running study with other members discards the database after a transient error, and recovers from them.
- **Tests:** `test_finish_clears_the_flag_permanently`, and the expected failure in `test_transient_read_error_after_the_header_loses_no_state`
