# The checks before an erasure ignored published models and code archives

- **Found by:** it was a known issue.
- **Cause:** a shared file was read once, at the peer's start. After that only heartbeats counted its copies, so a damaged copy let `verify` and `status --check` pass, a new disk vote and a member leave.
- **Fix:** the survey and the verifier take a round or a file (`CopyId`), so each user of the survey covers both. A removal counts only the files of the members that have read theirs, and an offline leaver's only copy needs `--accept-model-loss`. The scrub and `verify` read the files too.
- **Rejected, not built:** making the files a part of round 0's copy. One lost file would then make that round unsafe forever, and no message could name the file.
- **Limit, [since removed](bug-new-disk-votes-without-published-model.md):** a new disk without space for a published model voted without it.
- **Tests:** `tests/simulator/test_shared_files.py`, `tests/faults/test_published_models.py`
