# In a group of two, a slow link cost the healthy member its update

- **Found by:** the simulator, as a known limit ([planner.md](planner.md)).
- **Symptom:** of 18 schedules with one member on 10 kB/s, 6 dropped its group's other member as `upload_too_slow`.
- **Cause:** an upload is judged by its receivers. The only receiver was the slow member, so both uploads lagged. The planner had already found the slow end, from the other groups' partial sums, but used that only to move chunks.
- **Fix:** while a group has fewer than three owners and one of them is a bottleneck, its other uploads are not judged, for [up to three failure timeouts](bug-slow-link-stalls-small-groups.md). Once those chunks have moved, the healthy upload is complete.
- **Cost:** in the affected schedules, four rounds took about 33 s instead of 26 s.
- **Test:** `tests/simulator/test_small_groups.py`, with 48 schedules.

## At 1 kB/s (the rest was [fixed later](stalling-members.md#the-slow-end-in-groups-of-two))

- **Found by:** the simulator, in 6 of 64 studies of 3 to 7 members with groups of at most two.
- **Cause:** if the slow member was its group's only owner, the leader dropped the whole group.
- **Fix:** another listed site of that group takes the chunks, and only the slow owner's update is dropped.
- **Cost:** the new weights make the sites upload most chunks again in that round.
- **Still open:** two of the 64 studies remain. In both, the slow member did not count as congested, and the leader blamed the healthy end of its transfer. That site loses one round's update, which the entry records as `upload_too_slow`. With the next leader as the slow member, 18 of 96 studies of 5 and 7 members failed.
- **Test:** `test_leader_on_a_saturated_link_costs_no_other_member_its_update`. `test_no_schedule_with_a_saturated_leader_drops_a_healthy_update` is expected to fail. It has 48 seeds, because its single seed passed once the update headers had grown.
