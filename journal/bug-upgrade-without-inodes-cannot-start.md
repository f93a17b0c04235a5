# Without a free inode, a directory of 0.3.0 did not start

- **Found by:** a model acting as tester of the operator's tools.
- **Symptom:** `run` exited with "data/stamp-0: No space left on device".
- **Cause:** `LocalDisk` created the stamps without the reserve.
- **Fix:** they are created when the identity is first read, after the database's connection, and may release reserve files.
- **Test:** `test_directory_without_stamps_opens_without_a_free_inode`
- **Cost:** That start may use up reserve files.
