# A crash during the start erased the evidence of a damaged write-ahead log

- **Found by** a model acting as tester of the storage. The fixer found the second case by reading.
- **Symptom:** after a power loss and a flipped bit in the log, the next start was killed. `verify` then passed, `confirm-disk` succeeded at round 5 of 12, and round 6 got a second model.
- **Cause:** the connection truncated the log long before `write_voter` stored `has_lost_state`. Likewise, `discard_database` moved the log aside first, so a crash could leave an intact database without its last votes.
- **Fix:** the start syncs the empty file `data/damaged-log` before it connects, and removes it after `write_voter`. The peer and the offline commands treat that file as damage. On a full disk, its inode comes from the reserve. `discard_database` durably moves the database before its log.
- **Failed attempts:** none.
- **Cost:** three syncs and one inode in a start that finds a damaged log, and two more syncs in one that discards the database.
- **Tests:** `test_interrupted_start_keeps_the_evidence`, `test_interrupted_discard_leaves_no_database_without_its_log` and `test_damaged_log_opens_without_a_free_inode_or_block` in `tests/storage/test_damaged_log.py`.
