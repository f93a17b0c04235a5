# One slow neighbor kept healthy sites out of every round

Found by a model acting as tester of the core.

**Symptom.** Seven sites had `max_group_size = 3`, and one link slowed to 0.2 Mbit/s. At up to four healthy sites, `/v1/rounds/latest` failed after 10 s with `recovering`, again and again. Their trainers missed round after round, and the warnings blamed them. With one group, only the slow site was excluded.

**Cause.** A peer delegated its poll only if its neighbors were no majority. If they were a bare majority, it needed the reply of each, and the slow member stayed online. By the code, a study of two groups can have such peers at any size.

**Fix.** With several groups, a direct poll that is unanswered after about one heartbeat also goes to the leader. A leader or candidate never hedges, because two slow polls could otherwise keep requesting each other.

In three runs, healthy sites were then excluded at most in the round in which the link slowed.

**Cost.** One more request for each poll that takes that long.

**Test.** `test_slow_member_of_a_bare_direct_quorum_does_not_block_the_answer`.
