# Two known stalls that did not reproduce

**A member on 1 kB/s.** [late-members.md](late-members.md) names four seeds of the simulator. They pass today, but three of them no longer draw that fault. So 150 further schedules with several groups ran with that link as their only fault, and 45 scripted studies of 3 to 5 members, with each of the first three members as the slow one. None missed its goal. No code was changed for it.

**"The merge makes no progress".** [simulator.md](simulator.md) and [scale.md](scale.md) each record one stall without a cause. [A leader without an owner in its group](bug-sole-group-member-leads-without-an-owner.md) logs the same, and may explain the second, in which 30% of 1,000 members were cut off. That is not shown. It cannot explain the first, which had three members and left no log.

A later attempt read the waits of the scatter, the reduce and the gather again, and found none without an end. The message then appeared in none of 602 new schedules, from seed 720000 on.

**Cost.** None, because no code changed. There is no test, because neither stall reproduced.
