# A briefly full disk ended a trainer with local tensors

**Found by** a model acting as tester of the clients. A loss's class weights were enough.

**Cause.** The file of local tensors is written before each update, even if it is empty, and any error ended the training.

**Fix.** After `ENOSPC` or `EDQUOT` the write is retried, as an upload is after 507. SIGTERM ends the wait with the error. Later rounds do not reserve the waiting time.

**Test.** `tests/client/test_trained_local_tensors.py::test_trainer_waits_for_disk_space`.

**Cost.** The site misses rounds while its trainer waits for space.
