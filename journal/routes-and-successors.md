# Members without a route, and the order of successors

## Members without a route

### Problem

The history checker cut half of the links of 4 of 12 members, with `max_group_size=4` and every second site outbound-only. Rounds stalled until the links healed, 33 s later. Without outbound-only sites, the worst gap was 22 s.

A route has at most one relay. The leader heard all 12 members and planned the merge among them, but two owners had neither a link nor a common neighbor. Its last resort, one owner per group, changes nothing in a group of one, and each new ballot repeated the plan.

### Options

| Option | Result |
|---|---|
| Members report unreachable sources, and the leader excludes one end of each pair | Not built. It loses updates, and often whole groups. The leader would need a vertex cover, and would find it again in every round. |
| Dial random members until one is a common neighbor | Not built. It has no time bound, and nobody can dial an outbound-only site. |
| Routes with several relays | Not built. It needs link state beyond the neighbors, and a path in every packet. |
| Send the request through the leader | Chosen. The leader has a route to each member of its plan, so this path always exists. |

A peer forwards only after the route has been missing for one failure timeout, and goes on dialing. The wait keeps the requests for failed members away from the leader, which excludes them in about that time. It is paid once per cut, not once per round.

| Checker run with `--faults pairwise`, one each | Longest gap before | After |
|---|---|---|
| Seed 71105, outbound-only sites | 33 s, until the heal | 6.7 s |
| Seed 71110, none | 22 s | 6.3 s |

Of 40 simulated random cuts (`tests/simulator/test_groups.py`), 5 had a round of more than 12 s before, and none has now. The seeded schedules had missed this: their lasting cut affects at most two links, and never a study with outbound-only sites.

The cost is the leader's link, which carries the forwarded chunks in both directions. It was not measured with large models.

## The order of successors

An outbound-only site owns chunks if its group has no open port, and the entry named any voting owner as the next leader. After a failure, the turn went to the next member, whatever it was. Both now prefer a site with an address.

A running member that had lost its disk also used up a turn of half a failure timeout. Five of them in a row delayed a ballot by 12 s.

- A voter now puts the members that it knows not to vote last. That alone is not enough with several groups, where it hears only its neighbors.
- So the leader, which hears everybody, names a voting successor in its directive.
- A peer that cannot vote keeps the member order. If it put itself last, then after a move of all directories every peer would wait for all the members that it does not hear. If it put itself first, all would campaign at once.

If the named successor fails together with the leader, each non-voter that a candidate does not hear can still cost a turn.
