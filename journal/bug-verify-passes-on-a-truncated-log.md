# `verify` passed on a truncated or deleted write-ahead log (partly fixed)

- **Found by** a model acting as tester of the storage.
- **Symptom:** `verify` passed at round 4 of 12, and the offline commands answered as if the site had stopped there.
- **Cause:** a prefix of the log is an intact database, and the reader did not report that `data/last-vote` was ahead of it.
- **Fix:** that is now a database error. The file is read before the database, so a running peer's vote is no error, and it is ignored in a copy.
- **Rejected:** taking the log's index as proof. It is not synced, so after a power loss it can describe a log that SQLite has itself emptied or deleted.
- **Cost:** none.
- **Open:** a truncation that removes only transactions after the last vote, and any truncation in a copy.
- **Tests:** `test_truncated_log_that_lacks_a_vote_is_damage`, and the expected failure `test_truncated_log_is_damage`, in `tests/storage/test_damaged_log.py`
