# Concurrent statistics failed with `no_quorum` on slow links

- **Found by:** a model acting as tester of [the fix for large entries](bug-large-entry-stalls-rounds.md). Release 0.5.0 has it too.
- **How it showed:** 12 sites at 20 Mbit/s submitted 1,300 floats at once. Six requests failed after 31 s, with every member online.
- **Cause:** each site sent its whole batch again at every heartbeat and every decision, which filled the leader's link and delayed the votes. A request also timed out while the decisions before it in the leader's queue committed.
- **Fix:** a batch of 4 KiB or more is sent once to a leader of protocol 8, and then renewed by its signature. A leader that lacks it requests it. A commit without room for a further batch restarts a request's timeout, at most once per member. The leader's queue and the consensus are unchanged.
- **Measured, one run each:** all 12 requests succeeded in 22 s, where the decisions' copies need about 18 s. At 10 Mbit/s they took 73 s, and 10 of 12 had failed before.
- **Cost:** a leader that has lost a large batch gets it one round trip later. A request can wait longer before it fails.
- **Tests:** the last two of `tests/simulator/test_large_entries.py`, and `test_request_outlasts_one_full_commit_per_member`
