# `verify` passed on a truncated or deleted write-ahead log

- **Found by** a model acting as tester of the storage.
- **Symptom:** `verify` passed at round 4 of 12, and the offline commands answered as if the site had stopped there.
- **Cause:** a prefix of the log is an intact database, so only a file outside it can show the loss.
- **First fix:** a `data/last-vote` that is ahead of the database is an error. That missed the entries and decisions after the last vote, and everything at an evaluator, which casts none.
- **Second fix:** each commit also writes its position to `data/last-commit`. In the original directory, a database that ends earlier is damaged. In a copy it fails `verify` only, because the copy may have been taken during that commit. Both files are read before the database, so a running peer causes no error.
- **Garbled salts:** in a copy, a frame with an earlier generation's salts looked like one that the peer had not written yet. Its checksum omits the salts, and so proves the generation.
- **Rejected:** taking the log's index as proof. It is not synced, so after a power loss it can describe a log that SQLite has itself emptied or deleted. Syncing `last-commit` would add a sync to every commit, and protects no vote: the members have those records.
- **Cost:** one unsynced write of 20 bytes per commit. A backup of a running peer must be repeated if a commit falls between its copies of the log and of that file.
- **Limit:** a power loss can leave the file behind, and it then misses a truncation of the last commits.
- **Tests:** `tests/storage/test_damaged_log.py`. `test_log_that_is_truncated_after_the_last_vote_only_lags` had asserted the bug, and is replaced.
