# A leader with a full disk blocked the approvals of a healthy majority

**Found by** a model acting as tester of storage, with real processes on Btrfs.

**Symptom.** The leader of a paused study had a full disk and no reserve. The two other members approved a resume, which applied only after the leader was stopped.

**Cause.** The [earlier fix](bug-full-leader-stalls-a-majority.md) made a leader resign only during a ballot's comparison of the records. The write of a later approval was retried forever, so the leader never saw an approved proposal.

**Fix.** The resignation moved to the one write of all pending records. A leader that has proposed nothing resigns if it has no space for an approval, or for any record during a comparison.

**Cost.** One change of the leader in such a round.

**Test.** `test_leader_without_space_for_later_approvals_does_not_stall_the_majority` in `tests/simulator/test_full_disk.py`.
