# A failed read left a committed entry half applied

Found by a model acting as tester, following leads in the commit path.

**Symptom.** One `pread` of the database failed while a peer applied a stored entry. It logged a retry that never came, answered 410 for that round and omitted a score. The next snapshot stored that state. After another failed read, a peer never logged a warning again.

**Cause.** `History.append_entry` reads rows after it has advanced the state, and `Tasks` took the error for transient. The entry backfill kept its half-applied history in the same way. Nobody read the exception of the warning log's task.

**Fix.** Any error after the write fails the peer, and a transient one restarts it, which replays the entry. A failure now cancels every task and refuses every step and request at once, so that no snapshot can follow. The backfill discards its history after an error. The warning log is one of the peer's tasks, and continues after a transient error.

**Cost.** One restart inside the process, about a second.

**Tests.** `tests/simulator/test_read_errors.py`, `tests/operations/test_warning_log.py`
