# A leader with a full disk stalled a healthy majority

**Found by** a model acting as reviewer of the fault tests, with seed 776 of the simulator. It was not reproduced with real processes.

**Symptom.** In a study of three members with `keep_best`, the leader's disk filled up. No round committed any more, although the other two had space.

**Cause.** A leader stores a majority's pending approvals and scores before it builds an entry. If it could free no space for them, it retried forever. That wait has no timeout, and a full disk does not count as stalled.

**Fix.** The leader resigns if its disk has no space for records that its ballot needs.

**Cost.** One change of the leader in such a round.

**Test.** `test_leader_without_space_for_a_pending_score_does_not_stall_the_majority` in `tests/simulator/test_full_disk.py`.
