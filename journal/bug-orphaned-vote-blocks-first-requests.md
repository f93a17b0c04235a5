# A deposed leader's vote for other members blocks a site's first request

**Found by** a model acting as tester of the proposal fixes. One of those fixes caused it.

**How it showed.** Two of three members of a paused study were online, and one held such a vote. Each score and each request got 503, also `resume`, unless the site had signed a record since its start.

**Cause.** That voter counts as no holder until an empty decision discards its vote. Only a call with records made the leader propose one, but a site's first call has none, because it reads its reservation.

**Fix.** A leader that knows of an earlier vote ends the instance whenever it creates a report. The site asks a member again while its report shows such a vote, so the first request succeeds.

**Cost.** During a change of the members, a waiting request repeats its calls once per heartbeat.

**Tests.** The last one of `tests/simulator/test_orphaned_votes.py`.
