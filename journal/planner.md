# One planner

## Problem

Five modules decided who finishes too late, with 12 constants and a shared `Context`. Each step rescanned all members.
Two of their rules were wrong:

- A site reported its own upload as complete while a third of the owners still waited. If it then died, the leader kept
  its update and blamed a healthy owner.
- A connected member of a dropped group was recorded as `upload_incomplete`.

A deadline was also extended for any peer whose download would end within an interval. One joiner made a round 99 s
late, although it would have been current in the next round anyway.

## The receivers report

| Source of the facts | Verdict |
|---|---|
| The sender reports its remaining fraction and the owners that lack chunks | Not built. A slow or dead sender's last heartbeat is outdated, and "sent" means "in the socket buffer". |
| Each member runs timers and reports lagging owners | The previous design. The rules were on both sides, and a new leader inherited no timer. |
| Each member reports the missing percentage per source and stage, tagged with the plan | Chosen. The report has no state, and all timing is in the planner. |

Delivery is now proved by every owner's report for the current plan. A report is up to one heartbeat old, so a slow
upload is dropped up to 1 s after the seal instead of at the seal. In return, the seal no longer drops the fast end of a
slow connection on that site's own estimate, which the simulator showed in groups of two.

## Who is to blame

A transfer that does not finish has two ends, and an owner that waits for an input looks slow too.

| Rule | Result in `tests/simulator/test_slow_links.py` |
|---|---|
| An owner is slow if most of its receivers wait, and most other owners are done | Both tests with groups of two failed: every owner was awaited by the slow member. |
| ...ignoring a receiver that lacks most sources of that stage | Passed, then failed after an unrelated change of the timing: one input is "most". |
| ...ignoring a receiver that lacks most sources in every stage | Kept. Six rounds take 17 s; the limit is 30. |
| The same rule for the only owner of a group | One round took 43 s, because that owner passes half of each stage in time. It keeps a rule of its own: 11 s. |
| Take the chunks of every site whose upload is dropped | Removed. It left the slow member as the only owner. |

The median of the sites' estimates is gone. An upload is late from the moment when most others have arrived, and may
take twice as long as they did, plus the grace period. That needs no memory of dropped uploads.

### Groups of one or two

A vote of the receivers needs three of them. In 337 schedules with 3 to 12 members, three quarters of them in groups of
at most two, and one member on 1 kB/s for good, 15 missed the progress limit. In the four that were read, the slow
member was or became the leader, and took the chunks or the update of a healthy one.

| Evidence for the slow end | Result |
|---|---|
| The member probes its link again | Not built. A probe floods a 1 kB/s link, and with a short interval every member would fail it. |
| The lowest queueing delay among a peer's incoming heartbeats, which its own link must cause. Such a *congested* member stops relaying. | 9 of the 27 slowest schedules fail. The threshold included the round-trip time, which the slow link itself inflates. |
| ...with a fixed threshold; a congested leader resigns, the planner blames only congested members of small groups, and every member has two neighbors | 2 of 27. These four parts were not measured separately. |
| ...and an update that missed the seal replaces a slow one that `min_updates` needs | 1 of 27 |

On the same seeds, the mean time for three rounds fell from 23.1 to 19.7 s, and the 90th percentile from 42 to 32 s. On
those and 600 new seeds, 3 of 651 schedules miss the limit. In each, the only other update is an outlier, so that
`min_updates` needs the slow one. The last row was no fault of small groups: a sealed list never grew.

A slow uplink alone delays no incoming heartbeat, so the leader can still blame the healthy end. In 1 of 57 such
schedules it then waited for the slow update, because a dropped one could not return. It now can, and all 57 pass, with
up to 78 s for three rounds.

One further schedule failed before its link slowed down, with and without these changes. Its disk jobs take so long
that a group's only owner needs more than two intervals for a merge, and is left out of every round.

## Redoing only what was lost

- A new leader adopts the sealed list, with its reasons, so a finished merge is proposed at once.
- A failed owner keeps its chunks, and its update stays listed, if most members have those chunks.
- If they lack them, its update is dropped, because nobody else holds its share of its own update. Sending that share to
  a second member would save the new reduce and gather for 1/*owners* more traffic. It was not built.
- A result is proposed once two members report it. With one chunk, the only holder could be a member on 1 kB/s, and
  every leader proposed its result again.

## Extensions

A peer with *L* seconds left and *D* seconds per model is current in the next round without help if *L* + *D* is at most
the interval. Only otherwise is the deadline extended. Counting the peer's three rounds would avoid more extensions, but
leaves no second chance after a wrong estimate.

## Size

The aim of far fewer lines was missed. The planner's four modules have 581 lines with their docstrings. They replace
499, and took over the outlier rule, the stall rule and the choice of the result. The constants went from 12 to 5; a few
ratios such as "a quarter of the owners" stand in the code, as before.

A step costs time in proportion to the statuses that changed. A review of all members runs once per tick, and when an
update or a candidate appears or disappears.

## Phases and a list policy

`Planner` had 27 fields, and `SecurePlanner` overrode 11 of its methods. It is now a `PlanDraft` with four phases and
asserted transitions, three parts that share it, and a `ListPolicy`. The simulator's checksums of seeds 0 to 119 were the
same before and after the split. The code grew, mostly by the stated invariants and the named factors.

`MemberTable` was not merged into `StatusTable`. They share only the loop over the changed keys. `StatusTable` runs on
every peer and is rebuilt after each decision, whereas `MemberTable` verifies every header's signature, which only the
leader needs, and its announcement times must outlast a decision.
