# A wiped or restored site served scores that it had corrected

- **Found by** a model acting as tester of the core.
- **Symptom:** a site corrected 0.99 to 0.1, restored an earlier backup and reached no majority. `GET /v1/rounds/1/evaluations` answered 200 with 0.99, and after a wipe with no score.
- **Cause:** the route did not check whether the disk holds the site's acknowledged records.
- **Fix:** a disk that has lost state or is a copy answers 503 until it has read the records of enough members.
- **Rejected:** the same refusal after every reboot. A site of a finished study would then serve no score, because the other members are usually stopped.
- **Still open:** a block-level rollback with a reboot looks like a power loss, and serves the earlier score. The API, the dashboard and [the offline commands](bug-offline-commands-show-outdated-scores.md) label it.
- **Cost:** without enough members, a moved directory needs `confirm-disk` before it serves scores.
- **Tests:** `tests/faults/test_score_reads.py`, whose last test is expected to fail.
