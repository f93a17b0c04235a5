# `confirm-disk` accepts the copy of a truncated log

- **Found by** a model acting as tester of the storage, as the cost of [ignoring `last-vote` in a copy](bug-truncated-log-forks-the-study.md).
- **Symptom:** the copy lacks a vote and is confirmed, which can fork the study. `chown -R` and `chmod -R` also make a directory a copy.
- **Cause:** `data/last-vote` counts only in the directory that wrote it.
- **Why no fix is possible:** take a peer whose log has n bytes, and which then appends a vote and writes `last-vote`. A backup that reads the log and its index before that vote, and `last-vote` after it, has the first n bytes and the new `last-vote`. So has the copy of a directory that lost power after the vote, with its unsynced index, and whose log was truncated to n bytes. A copy need not preserve times, so any rule gives both the same answer. The manual promises that the first can be confirmed, and 6ad0d0e, which refused both, stalled restored studies permanently.
- **Mitigation:** `verify` now fails on the original, before the move.
- **Later fix:** the same answer for both can be a refusal with an override. See [vote-witness.md](vote-witness.md#truncated-logs).
- **Test:** `test_copy_of_a_truncated_log_cannot_be_confirmed` in `tests/storage/test_last_vote.py`
