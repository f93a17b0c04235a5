# A permanently unreadable page stops the start after an upgrade or the finish

- **Found by** a model acting as tester of the storage.
- **Symptom:** each start of a directory of 0.3.0 exited with `Input/output error`, although two other members ran.
- **Cause:** a regression of [an earlier fix](bug-transient-page-error-discards-the-ledger.md). Only a successful start writes `data/other-members`.
- **Still open:** the error may be transient, and nothing shows that another member can supply the ledger. Undoing the fix could discard the only one. The operator moves the database away.
- **Test:** the expected failure `test_permanent_page_error_counts_as_lost_state_without_the_flag`
