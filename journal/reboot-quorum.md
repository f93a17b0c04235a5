# A quorum for rebooted disks

## The problem

A reboot erases the marker, so a rebooted disk may have been rolled back. If half of the sites or more rebooted together, a ballot needed every member, and one machine that stayed down stopped the study until a majority of the operators had run `confirm-disk`.

## Options

With at most r undetected rollbacks, Q = max(m, n - m + min(r, m - 1) + 1) members meet every majority in an intact one. That formula alone is not safe, because a member can also lose a *promise* that a leader has already counted.

| Option | Spin's result |
|---|---|
| Q promises, and the votes of any majority | A fork with 5 members and r = 0. A member promises the higher ballot, is wiped, and completes the lower ballot's certificate. |
| Q promises, and a majority of disks that are not replaced, without the lists of named members | A fork with 5 members and r = 1: the same with a rollback. |
| Q promises and Q votes | My first choice, and wrong. It was safe with 5 members (2.9 million states), and forked with 4 once votes could be skipped: the two quorums met only in the rolled-back member and a skipped vote. |
| Q promises, a majority of disks that are not replaced, and the lists of named members | Chosen. It is safe in every `reboots_*` configuration of spec/cases.py. |

Those lists existed already, against the original of a copy, and the model tracked them only with clones. An intact member of both quorums has promised the lower ballot first, so its promise tells the higher ballot which members had a new incarnation. Their earlier promises then do not count. So no message changed: the proposer has one more way to end phase 1.

Tracking the lists is expensive. Five members with reboots and rollbacks went from 2.9 million states to more than fit into 4 GB, so the default searches mostly omit plain reboots. A reboot ballot may start without them, and the optional searches have them.

The first search of a removal (4 to 3 members) exceeded 20 GB at 100.6 million states. In most of them, round 1 had removed nobody, which other configurations cover. With `forced_change` it needs 1.9 million. A removal from 5 to 4 with r = 1 in both rounds still exceeded 20 GB, at 92.3 million states without a fork. `reboots_remove_5` therefore has r = 0 before the change.

## A second quorum stalled it

The first implementation passed its unit tests and stalled on real peers. While approvals were gossiped, a leader first read them from enough intact disks, or else from every member. The stall ended when [commands in the log](commands-in-the-log.md) deleted that read quorum, with no change here.

100 simulated schedules from seed 700000 then passed, with 100 reboots of all sites and 76 rollbacks with a reboot.

## Limits

- A snapshot from before a raise of the setting runs with the old value. `ROLLBACK_LIMIT_OF_OWN_ROUND` shows the fork if the new value were relied on.
- By reasoning, and not by a search: two processes of one member, together with a wipe of another, can fork a study of 4 with r = 1. One process leads a reboot ballot while the other promises a lower all-member ballot. spec/rollbacks.md excludes that.
- Counting min(r, untrusted members) instead of r would allow a few more absent members in mixed cases. It was not built.
