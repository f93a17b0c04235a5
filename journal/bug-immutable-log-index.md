# A peer dies of SIGBUS when its files become immutable (open)

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** after `chattr -R +i data` on ext4, the peer exits with signal 7 and no log line. A read-only remount was not tried.
- **Cause:** SQLite maps its `-shm` file. After a page has been written back, the next store to it faults, and the file system refuses that.
- **Fix:** none was attempted. `locking_mode=EXCLUSIVE` keeps the index on the heap, but would lock out the commands that read the database beside a running peer.
- **Test:** `test_process_survives_a_write_to_an_immutable_database`, an expected failure that needs ext4 and `CAP_LINUX_IMMUTABLE`.
