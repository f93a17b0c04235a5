# A restart after the upgrade discards an intact ledger

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A study of 0.3.0 with `keep_best` stored two snapshots at old entries. At the next start, every site took its database for corrupt, and moved it away.

**Cause.** The restore of the old ranking reads score rows, and the rows' versions were set only after it. So it asked for a version that never existed.

**Fix.** The versions are set first. A snapshot is only a cache, so one that cannot be restored is now ignored, and the entries rebuild it.

**Tests.** The two tests with `store_format_3_ledger` in `tests/storage/test_history.py`.

**Cost.** A start with such a snapshot reads the entries again, which was not timed.
