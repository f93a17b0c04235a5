# A superseded vote blocked `/v1/rounds/latest`

Found by a model acting as tester of the manual's caveats.

**Symptom.** After a crash between two votes, a `ready` peer answered 503 until the next commit, which waited for the trainer that was asking. In a paused study no commit would come.

**Cause.** Any vote in the open instance counted as a possible commit.

**Fix.** The directive says when phase 1 has left the leader a free choice. That proves that no lower ballot can commit, so the poll ignores their votes. Waiting for a majority without a vote would not do: the member with the old vote may be needed for the majority.

**Cost.** At most one more directive per instance.

**Test.** `test_vote_that_a_later_ballot_superseded_does_not_block_the_answer`, in a paused study.
