# An old SQLite's error counted as corruption, and the restart overwrote the saved ledger

Found by a model acting as tester of the assumptions about outside software.

**Symptom.** With SQLite 3.32, a start moved the intact database aside. A second later it replaced that copy with an empty one. A sole founder was back at round 0.

| Cause | Fix |
|---|---|
| A query used the name `sqlite_schema`, which SQLite added in 3.33. | It uses `sqlite_master`. A release before 3.22, which lacks the read-only index that offline commands use, is refused by name. |
| Every `SQLITE_ERROR` counted as damage. | It counts only if the stored schema is unreadable or differs from the expected one. |
| The new database failed in the same way, and the peer restarted. | A new database that counts as corrupt ends the peer. |
| Each discard used the same file name. | A discard takes the first unused name. |

**Cost.** Every damaged database stays on the disk until the operator deletes it.

**Tests.** `tests/storage/test_database_safety.py`. The tester's script ran with SQLite 3.32.3. No older release was run.
