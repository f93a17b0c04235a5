# A peer dies of SIGBUS when its files become immutable (partly open)

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** after `chattr -R +i data` on ext4, the peer exits with signal 7 and no log line. A read-only remount was not tried.
- **Cause:** SQLite maps its `-shm` file. After a page has been written back, the next store to it faults, and the file system refuses that.
- **Fix:** each transaction first checks that the file is writable, and raises `PermissionError` otherwise. The first write after a checkpoint stores to the index before it writes any file, and so always crashed.
- **Still open:** the files can become immutable between that check and the commit, and closing the database writes the index too. Stopping such a peer gave signal 7 in both runs with the fix. Neither loses data. `locking_mode=EXCLUSIVE` keeps the index on the heap, but would lock out the commands that read the database beside a running peer. A signal handler that substitutes a private page would leave those readers with an outdated index.
- **Cost:** one `access` call per transaction. Not measured.
- **Tests:** `tests/storage/test_immutable_files.py`, which needs ext4 and `CAP_LINUX_IMMUTABLE`. Its second test bypasses the check, and is expected to fail. A real peer survived 16 such faults with the fix, but also 16 without it.
- **The missing log line:** `run` enables `faulthandler`, so the log has `Bus error` and the stack, and the manual explains it. The test is `test_bus_error_is_logged`.

**A regression of the log line.** A model acting as tester of stalls found that `faulthandler.enable` ended a peer that was started with a closed stderr. That error is now ignored. The test is `test_peer_runs_with_a_closed_stderr`.
