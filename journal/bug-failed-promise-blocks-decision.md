# A promise that could not be stored blocked a committed decision

Found by a model acting as tester of the log. No release has this bug.

**Symptom.** A follower whose `vote_witness` was read-only stayed one decision behind, in a study of any size. Its committed request failed with `no_quorum` after 20 s, and it did not list the proposal.

**Cause.** A voter stores the next promise in the decision's write. The witness refused the promise, and every retry combined both again.

**Fix.** After a failed write, the records are stored alone.

**Test.** `test_voter_that_cannot_store_a_promise_still_stores_each_decision`. The model kept a separate promise and vote for each instance, so it did not show that the combined write replaces the decision's vote. The configuration `overwrites` does, and is safe.

## A former leader stored no further record

Found by a model acting as tester of the core.

**Symptom.** A member's `vote_witness` turned read-only while it led. It stayed at round 1 while the other two reached round 131. A follower with the same fault kept up.

**Cause.** A leader with a witness raises its vote sequence before it sends a proposal. That pending increment joined every later write, and the witness refused it together with the committed records.

**Fix.** The increment is written only where a vote could be, so never with records. It has no cost, because a leader proposes only after it has stored them.

**Test.** `test_leader_whose_vote_witness_refuses_writes_still_stores_each_entry`.
