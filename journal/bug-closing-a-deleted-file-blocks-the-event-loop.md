# Closing a deleted file blocks the event loop

**Found by** a model acting as tester of [the largest sizes](largest-sizes.md).

**How it showed.** With a model of 8 GB, the event loops of all 16 peers stopped at the last commit, for at least 0.8 s and on two machines for more than 2.4 s. Two more stopped for 0.8 s later on. The failure timeout is 3 s. Each stack ended in `close`, and the kernel was in `ext4_free_blocks`, which waited for the disk.

**Cause.** A file closes with its last reference, in whichever thread drops it. Closing a deleted file frees its blocks. Three callers passed the last reference to a worker for that reason, but `Workspace.close_round` and finished tasks did not.

**Fix.** The finalizer of every `LocalFile` closes a deleted file in a new thread if it runs on an event loop (`storage/descriptors.py`). An allocation that lacks space waits for those threads and tries again, so a tight disk fails no more often than before.

**Rejected.** More callers that pass their references on: the garbage collector and finished tasks drop some too. A thread pool: the finalizer may run inside that pool's `submit`, which holds its lock.

**Cost.** One `fstat` for each file that an event loop closes, and one short thread for each deleted one.

**Test.** `tests/storage/test_descriptors.py`.
