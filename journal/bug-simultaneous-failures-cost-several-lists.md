# Members that fail together cost several lists

- **Found by:** a model that ran `test_simultaneous_failures.py` with other seeds. 3 of the 44 runs with six power losses that finished, with seeds from 1 to 23, committed after 4.1 to 4.7 s instead of 3.75.
- **Wrong guess:** [an earlier trace](simultaneous-failures-and-seeds.md) blamed pings that start late. In the three traces, every member was already pinging at the failure.
- **Cause:** the leader waits for reported failures before it changes the list, because a change freezes the list for a second. That wait had two gaps. A successor never waited, since it had no earlier count of the members to compare with (seeds 6 and 10). And a leader waited only for members with two reports, while one group's pings can expire up to half a second before the others' (seed 20).
- **Fix:** a successor compares with all members. With several groups, one report or the leader's own silence delays the list by up to half a second.
- **Failed attempt:** waiting only after an adopted sealed list fixed seed 6 alone. In seed 10 the seal had not reached the successor.
- **Result:** seeds 6, 10 and 20 commit after 3.14, 3.08 and 3.22 s.
- **Test:** both cases with six power losses run with seeds 0 to 20, with the same limits.
- **Cost:** if one link stalls while another member fails, the new list comes up to half a second later. A successor can wait up to one heartbeat interval for an unconfirmed failure.
