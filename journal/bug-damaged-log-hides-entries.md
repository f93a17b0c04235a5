# A damaged write-ahead log hid a crashed site's newest entries (partly undetectable)

- **Found by** a model acting as tester of the upgrade and the offline commands.
- **Symptom:** after SIGKILL and one flipped bit in the log, `verify` passed one round early, and a successor dropped the secure aggregation that this round had turned on. After a reboot, the peer counted as only rebooted.
- **Cause:** SQLite ignores a log from its first invalid frame on, and reports nothing.
- **Fix:** the commands and the peer parse the log before they connect (`storage/database_files.py`). An invalid frame is damage if its transaction is proven to have been synced: a later transaction continues its commit, or the log's index counts the frame. An invalid header is damage if valid frames follow. The commands then treat the database as corrupt, and leave the index unchanged. The peer keeps the earlier transactions, and counts as having lost state. Without such a proof, `genesis --continue-from` still refuses if the marker has a later vote.
- **No damage:** a torn transaction, the frames of an earlier generation or of a failed commit, and a frame that changes between two scans. Beside a writer that never paused, none was reported in 1,050 scans, 1,050 copies by `cp` and 35 kills.
- **Failed attempts:** the marker cannot tell damage from a restore in place. A plain restart of the log left the damaged frames under the same salts, so the peer now truncates it.
- **Undetectable** by `verify`, because an undamaged site can have the same bytes:
  - A log that is truncated or deleted, or has frames of another generation in place of its own. A copy of a running peer looks the same.
  - Damage to the last transaction if the index is missing or older, as it can be after a power loss. A torn transaction looks the same. Without the index, the header of the preceding commit frame may be no proof either.
- The peer's start detects those cases [by another file](bug-truncated-log-forks-the-study.md).
- **Cost:** each start and command reads the log once more. A copy that caught one frame half written, and the next ones complete, has the bytes of real damage and is reported too.
- **Tests:** `tests/storage/test_damaged_log.py`, with the expected failure `test_truncated_log_is_damage`; `test_verify_fails_on_a_damaged_log`; `test_successor_needs_the_votes_that_a_damaged_log_hides`.
