# A truncated write-ahead log forked the study through `confirm-disk`

- **Found by** a model acting as tester of the storage fixes, as a lead.
- **Symptom:** two of three sites committed rounds 2 to 12. One lost power, and its log was truncated after round 5. While the other was away, its operator truthfully ran `confirm-disk`, and round 6 got a second model.
- **Cause:** a prefix of the log is an intact database, and the reboot had erased the markers.
- **Fix:** each write of the voter also syncs its incarnation and sequence to `data/last-vote`, after the database and before the vote is revealed. A database behind that file counts as rolled back, so it cannot be confirmed or continued by a successor. That also covers a damaged last transaction, and a restore of only SQLite's files.
- **Failed attempt:** the first version also read the file in a copy. A model acting as tester of the storage fixes showed that `tar` often reads it one vote after the database, so `confirm-disk` refused the only member's verified backup. The file now names the directory's identities.
- **Rejected:** renewing the stamps at every vote would only make the disk a copy, which `confirm-disk` accepts. SQLite's log index is not synced, so it proves nothing after a power loss.
- **Limits:** a missing or damaged `last-vote` counts as absent, because a power loss can tear it. So damage to both files still passes as a reboot. The file counts only in the directory that wrote it, so a log that is truncated before a move goes unnoticed.
- **Cost:** one more `fsync` for each promise and vote.
- **Tests:** `tests/storage/test_last_vote.py`. The tests of the stamps now disable this file, so that they still depend on the stamps alone.
