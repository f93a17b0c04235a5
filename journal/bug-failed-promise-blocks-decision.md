# A promise that could not be stored blocked a committed decision

Found by a model acting as tester of the log. No release has this bug.

**Symptom.** A follower whose `vote_witness` was read-only stayed one decision behind, in a study of any size. Its committed request failed with `no_quorum` after 20 s, and it did not list the proposal.

**Cause.** A voter stores the next promise in the decision's write. The witness refused the promise, and every retry combined both again.

**Fix.** After a failed write, the records are stored alone.

**Test.** `test_voter_that_cannot_store_a_promise_still_stores_each_decision`. The model kept a separate promise and vote for each instance, so it did not show that the combined write replaces the decision's vote. The configuration `overwrites` does, and is safe.
