# Why `test_simultaneous_failures.py` depends on its seed

The first two tests of that file cut the power of six of 32 members at the instant of the seal. They expect one new list, or a commit within 3.75 s. With seeds 0 to 29, they failed 6 and 7 times.

In all 13 runs the round committed with the 26 surviving updates, after at most 6.4 virtual seconds. The base timeout is 12.5 s. So the failed members' chunks moved as promised.

In 12 of the 13, some live members lacked the seal a second after the failure. That is the exception in [Timeouts](../spec/fault-handling.md#timeouts): a member that does not know that the round is closing sends no pings, and needs two heartbeats, here 5 s, to report a silence. If three of a group's eight members have failed, the leader needs the reports of all five others. It waits one heartbeat for them, and then seals a list without the failures that it knows.

The 13th run failed only the check of the lists, and committed after 3.5 s, which was not examined further. The tests' limits are thus stricter than the promise. Neither they nor the product were changed.

All 12 cases of the file later ran with seeds 1 to 20. Eight of the 240 runs failed, all in the same two cases with six power losses.

## A member no longer needs the directive to start its pings

A later change of the frames' order made seed 0 fail three cases: 10 of 31 members had neither the predicted nor the sealed list when the leader lost power, and the commit took 4.85 s. With `close_early`, a member now also counts the round as closing once its whole group has announced. All 12 cases pass with seed 0. With seeds 1 to 12, the two cases with six power losses fail 1 of 24 runs, against 13 of 60 before.

Before that change, with the checks of the merge and the timer for overdue rounds, the two cases with six power losses passed with seeds 1 to 10.

## What remains

On the release candidate of 0.5.0, the two cases with six power losses fail 2 of 24 runs with seeds 1 to 12. Both lose the leader, and commit after 4.10 and 4.15 s instead of 3.75. In the one that was traced, the successor knew five failures when it sealed, and the sixth 1.5 s later, which is the time of one unanswered ping. So probably one member of that group started its pings only with the successor's directive.

Pinging whenever another member is reported silent should save about half a second. It was not tried: it would add pings to every round of a study with an offline member, and the delay is within the promise.

That guess was wrong. [The leader's wait for further failures](bug-simultaneous-failures-cost-several-lists.md) had two gaps.
