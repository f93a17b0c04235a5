# With groups of two, one slow link stalled a round

- **Found by:** a model acting as tester of the core.
- **Symptom:** with six sites, a model of 8 MB and one site behind a proxy of 60 kB/s, some rounds of 4 s took 45 s to over 100 s.
- **Cause:** after the slow site's chunks had moved, its group's only owner waited for its upload, and so looked like the bottleneck. The [fix for slow receivers](bug-slow-receiver-costs-a-healthy-update.md) then exempted that upload without a limit. If the site later counted as congested, its lag was timed from then on, which doubled the wait.
- **Fix:** the lag is timed from its start, and the exemption ends after three failure timeouts.
- **Result:** the first round of the tester's script took over 42 s in three of four runs before, and about 20 s afterwards.
- **Cost:** if the only owner is the slow end, and counts as neither congested nor late by then, the healthy site loses that round's update, as it did in 0.3.0.
- **Tests:** the two tests of an `upload_to_a_sole_owner` in `tests/protocol/test_planner.py`.

## What remained until [links were compared](stalling-members.md#the-slow-end-in-groups-of-two)

The script, which slows another site in each round for 150 s, still meets a round of over 45 s in 6 of 11 runs, and with 0.3.0 in 3 of 6. The logs show three patterns. No fix was tried for them, because each needs a change of the routing, the pacing or the evidence for a slow link.

- The slow site is its group's only owner, and does not count as congested. `_find_slow_sole_owners` then allows it a multiple of the time for which the round has waited for its inputs.
- After the slow update is dropped, a healthy owner remains the bottleneck until the chunks are reassigned. Its partial sums are probably relayed through the slow site.
- A site that is fast again refuses chunks with "the link had no capacity", probably because it still paces at the previous round's rate. The round then has two slow sites.

`test_no_schedule_with_one_slow_link_stalls_a_round` in `tests/simulator/test_small_groups.py` is expected to fail. Four of its first ten seeds stall, and nine fail without the fix. Which pattern each follows is unknown.
