# Short outages in a bare majority postponed the deadline forever

- **Found by:** a model acting as tester of the core.
- **Symptom:** with one of three members away and another failing twice per interval, no round committed, although both updates were pending.
- **Cause:** every regained majority moved the deadline to half an interval ahead, and every restart of a leader to a whole one.
- **Fix:** a stall postpones a round's deadline once. Heartbeats say that it has, so that a restarted peer copies the deadline.
- **Regression:** a model acting as tester of this fix found that an early outage, which moved nothing, used up the postponement. Only one that moves the deadline counts.
- **Rejected:** postponing by the outage's duration, which still never ends if the outages outlast the gaps.
- **Cost:** one flag in each heartbeat. After a round's second stall, a trainer that was restarted may miss that round.
- **Test:** `tests/simulator/test_round_progress.py`
