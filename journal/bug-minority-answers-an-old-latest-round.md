# A peer that was just cut off answered an old round as the latest

A known limit, which a model acting as tester of histories reproduced on real peers.

**Symptom.** Until it noticed the cut, the peer answered `/v1/rounds/latest` with a round that the majority had already passed.

**Cause.** Only the first answer of a process waited for a poll of a majority.

**Fix.** Every request waits for a poll that started after it. Concurrent requests share one. A vote in another member's heartbeat no longer delays the poll, because the replies alone prove the result.

**Cost.** A request takes one round trip. Polls are spaced so that a peer makes at most 64 calls per heartbeat interval, or polls once per interval in a larger study. The client's task loop does not use this request.

**What remains.** Until it notices the cut, such a peer still takes an update for the round that it believes open. The 202 says only `pending`, and the update is reported as excluded later. No poll could give more, because the round may commit just after any answer.

**Tests.** `test_peer_that_was_just_cut_off_refuses_instead_of_answering_an_old_round`. The simulator and the history checker now compare each answer with the latest round at the request, not at the peer's start.
