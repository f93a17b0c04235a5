# Two known stalls that did not reproduce

**A member on 1 kB/s.** [late-members.md](late-members.md) names four seeds of the simulator. They pass today, but three of them no longer draw that fault. So 150 further schedules with several groups ran with that link as their only fault, and 45 scripted studies of 3 to 5 members, with each of the first three members as the slow one. None missed its goal. Another 64 studies of 3 to 7 members had groups of at most two, and half of them a slow leader. Each committed four rounds within 88 s, at an interval of 4 s, but six [dropped a healthy update](bug-slow-receiver-costs-a-healthy-update.md). No code was changed for the stall.

**"The merge makes no progress".** [simulator.md](simulator.md) and [scale.md](scale.md) each record one stall without a cause. [A leader without an owner in its group](bug-sole-group-member-leads-without-an-owner.md) logs the same, and may explain the second, in which 30% of 1,000 members were cut off. That is not shown. It cannot explain the first, which had three members and left no log.

A later attempt read the waits of the scatter, the reduce and the gather again, and found none without an end. The message then appeared in none of 602 new schedules, from seed 720000 on. It now lists what each member waits for, so that a further case leaves its cause in the log.

**Cost.** None, because no code changed. There is no test, because neither stall reproduced.

## Six silent failures at the seal

The cases `[6-True-1.5]` of `tests/simulator/test_simultaneous_failures.py` failed in 16 of 80 runs with seeds 1 to 40, by a second new list or by exceeding 3.75 s. Six of those were traced, and all reached the right list within 5.8 s, at an interval of 40 s.

- In two, only about half of a failed member's neighbors pinged it, so its silence took two heartbeats. A peer pings once it has the sealed list, which the failure probably kept from the others.
- In three, the leader sealed a list just before it learned of the last failures, and that list was then frozen for over a second.
- In one, the list was right after 2.2 s, and the merge's delay was not explained.

That is a delay and no stall, so no code changed. The test's bound holds for its seed only.
