# After a refused `confirm-disk`, `verify` passed on a truncated log

- **Found by** a model acting as tester of the storage.
- **Symptom:** `verify` exited with 0, `inspect` said `original`, and `export` wrote round 0 instead of 3 without a notice.
- **Cause:** `confirm-disk` opens the directory as a start does, which replaces `data/last-vote` and the markers.
- **Fix:** it stores the loss in the transaction of the new incarnation. The offline commands report that until the peer starts.
- **Rejected:** refusing before any write. A reboot or a move would then erase the evidence, and the next `confirm-disk` would pass.
- **Failed attempts:** none.
- **Cost:** one more value in the database.
- **Test:** `test_refused_confirmation_keeps_the_error_until_the_peer_starts` in `tests/storage/test_damaged_log.py`
