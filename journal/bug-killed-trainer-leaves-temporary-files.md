# A trainer that was killed while it stored local tensors left a temporary file forever

**Found by** a model acting as tester of the clients, by reading.

**Cause.** Only the writing process deleted its temporary file.

**Fix.** In each round, a trainer with trained local tensors deletes such files in the state and history directories once they are an hour old. A younger one may belong to a running process.

**Test.** `tests/client/test_trained_local_tensors.py::test_temporary_files_of_killed_writes_are_deleted`, which creates the files itself.

**Cost.** Two directory listings per round, not timed.
