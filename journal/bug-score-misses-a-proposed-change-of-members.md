# A score during a change of the members is only on the previous members' disks

**Found by** reading, and reproduced in the simulator.

**How it showed.** Three founders acknowledged a score between the leader's proposal of three additions and their votes. After the commit, two or three of the six members had it until gossip spread it, which a partition can prevent.

**Cause.** The entry was built without the score, and a member stopped counting as a holder only with its vote.

**Fix.** A member stops counting when it sees the proposal. If the leader's own report shows one, the site waits as well. It then stores the score on a majority of the next members.

**What remains.** The site may not reach the leader, while no holder has seen the proposal yet. The score then reaches the next majority only through gossip, within a few heartbeats, and is lost if all of its holders lose their disks first. Two designs would close that, and neither was built:

- A score could need the leader as a holder, as an approval does, and each new leader could read all scores before it changes the members. A majority would then refuse scores whenever it has no leader.
- Each voter could pass its scores to a majority of the next members before it votes. A removal of a stolen key would then depend on each voter's routes to that majority, and take a quadratic number of calls.

**Cost.** A score waits from the proposal of such an entry to its commit, and gets 503 after a failure timeout.

**Tests.** `tests/simulator/test_scores_during_changes.py`, where the remaining case is expected to fail.
