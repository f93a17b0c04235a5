# A follower accepts a setting that is invalid after a member's own removal

**Found by** a model acting as tester of the core, as a lead, and reproduced in the simulator.

**How it showed.** With 12 members in four groups, one removed itself. A follower then accepted `secure_aggregation = true`, which 11 members cannot use, instead of answering 422.

**Cause.** A deferred removal must not veto a change, so the check ignores it. A follower has the statuses of only a minority, and took every removal for deferred.

**Fix.** With several groups, a follower asks the leader which proposals are deferred, if the answer depends on that.

**Cost.** One call in that case, and 503 if no leader answers it. The wire protocol has one more request.

**Tests.** `tests/simulator/test_own_removals.py`.
