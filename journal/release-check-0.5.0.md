# The check of the promises before 0.5.0

A model that wrote none of the code ran these checks, on one machine that was often overloaded. The runs with patches began on drafts of that change, rebased on 74c08f4, 440a614 and f701086. The last draft became 2b99343.

## Promises and their checks

| Promise | Check | Result |
|---|---|---|
| The five promises, scores, retention | History checker: every encoding, secure rounds, two consortia, a lifecycle, and 135 peers with partitions | No violation in 1,020 rounds |
| One faulty machine changes no bit | `checker.campaign`, all eight studies | 560 faults, and 1,000 more on 84cd083c; every model right |
| Consensus, storage, upgrades | `make spec` on 74c08f4 | 152 of 152 cases |
| A repeated merge gives the listed updates' model | The separate checker below | No wrong model |
| Totals are exact; scores, published models and privacy spending survive wipes | The separate checker below | No violation |

The history checker's models are small, and it does not aim its faults at uploads. A separate script therefore ran 5 to 18 peers with 1 to 100 MB on shaped links. It killed, paused, cut off, throttled and wiped sites in the middle of their uploads, submitted late, filled disks and damaged partial files. It recomputed every merge with the reference, and exported the last reported model after killing all peers.

- 21 runs had 416 rounds, over 400 faults and 130,000 patched chunks.
- In one run, two sites flipped a bit in 317 patches. No model was wrong, and no round took over 12 s of an interval of 8 s.
- With less than one model free on every disk, the rounds stalled, and resumed when the space returned.
- A run with groups of four on links of 4 Mbit/s needed 58 s for its first round, and was abandoned. It passed with seven times that rate. The cause is probably the groups' partial sums, which are not quantized.

## Finds

**A slow catch-up named the wrong rate (fixed).** With `int2`, two wiped sites on 1.5 and 2.1 Mbit/s did not catch up in over 100 s, because a whole model needs about four to five intervals at those rates. Promise 5 excludes that. But the warnings asked for 1.1 Mbit/s, the rate of the rounds, and the slow site had no `slow_link`.

**The repeat of a removal's verification had no deadline (fixed).** Seed 561009 found that with a forced tick.

**A site reports `removed` too early (fixed).** It did so once it had committed its own removal, and the operator could then shut it down. The other members may know only their votes, so for them it is still a member of the open round.

- In seed 61049, all machines rebooted at that commit. `confirm-disk` at the two remaining members resumed the rounds with the same model.
- In seed 562181, one of the two remaining members was cut off, and the other was rolled back. That needs an all-member ballot, and so the removed peer.
- Neither seed lost the round. It would be lost if the isolated member had not voted, and the removed disk were erased.

The existing `LeaverNotice.is_confirmed` is no fix: it shows that one member has a quorum, not that a majority has the entry. The site now shows [`leaving`](removals-and-site-ids.md#the-confirmation-of-a-removal) until it knows that.

## The repetition on 32e72bdc

The upgrades of all four releases passed again, and so did the history checks but one.

**A withholding member held a round ([fixed later](bug-withholding-member-holds-round.md)).** In the `int4` run with five members, one served no data, and the update of another was an outlier. The leader drops an update only if the rest can merge, so round 41 stayed open for 30 s, until the checker killed that member. No model was wrong. The promise excludes a member that `min_updates` needs, but here the next round would not have needed it.

The leader should commit the base model once such a merge has made no progress, and the members would then name the withholding one. That changes the planner's phases, and was left for a release with time to review it. `test_withholding_member_holds_no_round_that_lacks_another_update` shows the stall, and its control passes. The checker was not changed, and the run was not repeated.
