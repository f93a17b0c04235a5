# A leader that was alone in its group left the group without an owner

Found by a model acting as tester of large studies.

**Symptom.** With 129 members and 15 of one group's 16 offline, the last one's round took 24.6 s instead of 4 s, and logged "the merge makes no progress".

**Cause.** Above 128 members the leader owns no chunks, but its update was listed because it could. Slow machines were left out in the same way.

**Fix.** Both stay owners if their group has no other candidate.

**Cost.** Such a leader also merges its group's chunks, and such a slow machine can delay the round. Not measured.

**Test.** `test_leader_that_is_alone_in_its_group_owns_its_chunks`.
