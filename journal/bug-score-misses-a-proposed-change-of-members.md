# A score during a change of the members is only on the previous members' disks

**Found by** reading, and reproduced in the simulator.

**How it showed.** Three founders acknowledged a score between the leader's proposal of three additions and their votes. After the commit, two or three of the six members had it until gossip spread it, which a partition can prevent.

**Cause.** The entry was built without the score, and a member stopped counting as a holder only with its vote.

**Fix.** A member stops counting when it sees the proposal. Before it votes, it sends the leader the scores that the entry lacks, and the leader stores them on a majority of the next members (`peer/evaluation_transfer.py`). A score's holders and the entry's voters intersect, so that covers every acknowledged score. The entry's joiners keep their links even if an approval is withdrawn meanwhile, because the votes may need them.

**Failed attempt.** The site waited if the leader's report showed such a proposal. That missed a site that does not reach the leader, and is deleted.

**Rejected.** With the leader as a required holder, a majority would refuse scores whenever it has no leader. If each voter called the next members itself, a vote would depend on its routes to them, and take a quadratic number of calls.

**Cost.** A score waits from the proposal of such an entry to its commit, and gets 503 after a failure timeout. A vote that needs a transfer takes two more round trips with synced writes, and waits while the leader reaches no majority of the next members.

**Checked, and no bug.** The transfer reaches outbound-only joiners, goes on if a minority of the next members stops, and resumes when a needed joiner returns. It waits only while no majority of the next members is reachable, which would stall the next round anyway.

**Tests.** `tests/simulator/test_scores_during_changes.py`.
