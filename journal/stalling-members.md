# Members that are online, but hold a round

The failure detector judges heartbeats. Four faults leave those intact. With five peers, one wrong SHA-256 or an idle leader stopped all rounds, and a member that served no chunks or a path that dropped large packets delayed every round by up to an interval.

## A wrong hash

The leader counted two results and proposed the first. Every other member then downloaded the model, found another hash, and started again, which counted as progress.

- The leader now needs two equal results. With only two voters no third can decide, so a member whose result no neighbor shares gathers once more. A study's only member hashes twice.
- The leader first named the members whose result differed from the agreed one. A test showed that it missed the faulty member, whose result must be visible at the instant of the proposal. It could also blame a healthy member that had gathered a faulty owner's chunk. Now each member checks one invariant itself: a manifest has one model hash.
- Progress is a high-water mark per object. A model's second download still counts, because a list can return; a third does not.
- Side effect: the repeated gather also repaired the corrupt chunk in the test that deletes the digest check, so that test now also requires that no result was disputed.

## An idle leader

- **A fixed time after the deadline** was rejected: a healthy round of several GB can take any time.
- **A follower's own progress** was rejected: a fast member finishes long before the slow majority.
- **Chosen:** the leader's heartbeat carries the sum of the members' high-water marks. The sum is bounded, so a looping leader cannot raise it forever.

The model of the consensus lets any member start a ballot at any time, so deposing a live leader needs no new rule. The witness `COMMIT_PAST_IDLE_LEADER` shows that the searched states include it.

The first timer was ten failure timeouts, to outlast the leader's own two remedies of four each. Counting the reassignment as a step of progress allows six. In the history checker, with rounds of 1 s, the longest gap between commits was then 13.4 s. In secure rounds the idle leader first resigned by itself without a warning, because it took the unproposed decision for a stalled merge.

The first version also deposed healthy leaders whenever the collection outlasted the timer: the seal's directive shortened the timer before the next heartbeat restarted it. The tests had only short intervals. A directive's new stage now restarts the timer too.

## No chunks

A missing reply proves nothing, because a source holds a request until the chunk exists.

- **Probing every new link** was rejected: it adds 9 KiB per link to the reconnections after an outage.
- **Chosen:** probe only a source that has delivered nothing for half a failure timeout, first with a small request and then with a large reply. A crash or a partition fails the small one.
- A report excludes an update only from the next round on. Otherwise a disk that stalls for some seconds could cost a healthy update. So the first round still pays the whole time.

With five real peers, `close_early` and an interval of 30 s, the rounds with a non-serving member took 32.9, 0.3 and 0.3 s, and those before the fault 0.6 and 0.4 s. `tests/operations/test_firewalls.py` drops packets above 1,400 bytes between network namespaces.

The probe's chunk is padding, so a member that answered it and withheld real chunks still delayed each round.

- **A probe for a real chunk** was rejected: the source may rightly hold that request, and the receiver cannot tell.
- **An earlier drop of a site that was too slow in the last round** was rejected: a slow link shows 0% for long too, and that site would never return.
- **Chosen:** a receiver marks a source that passed a probe, sent nothing in a whole round, and is blamed as slow by that round's entry. Without the entry's blame, a round that fails for another reason would mark healthy members. Owners still pull an announced update, so one chunk clears the mark. A slow trainer under `close_early` never gets to announce one, so the mark also expires, after 16, 32, ... rounds.

The first version required a new probe for each renewal. A withholding owner costs only 1.6 to 2.6 s, in which few receivers probe, so three rounds in a row were delayed in the simulator instead of one.

- **Not simplified:** without the probe's timing, "asked, sent nothing, and blamed" also marks a member that paused briefly, and a holder whose hedged request was cancelled. Each alternative needs another time limit.

## The slow end in groups of two

The planner inferred the slow member from who waited for whom. In small groups, a healthy owner that waits for the slow one looks the same. Each receiver now reports the links that stay busy with one reply, and the leader blames the member that is an end of all of them, if there are at least two. A peer's only slow link also relays last.

| `tests/simulator/test_small_groups.py` | Failing seeds before | With the reports |
|---|---|---|
| A saturated leader costs a healthy update | 18 of 48 | 2 of 48 |
| A slow link delays a round by over 45 s | 4 of 12 | 0 of 12 |

In both remaining seeds the slow leader's late directive made another owner seem to lag, so such a leader now blames no other sole owner.

A later failure, in 1 of 150 seeds with groups of two, had a healthy site dropped 1.7 s after the seal, before any link was reported. An upload was exempt only if its group's owner was a bottleneck and the site itself was none, and the two reports of such a group can make both or neither one. Now every upload to fewer than three owners is exempt for three timeouts, unless its site is the reported end.

## Two failing seeds

Neither was caused by a stalling member. In 400411 the simulator's own operator slept for up to eight intervals of 60 s, and the goal waited for seven. In 400575 a tick that only sent a heartbeat computed its next deadline before it, and the heartbeat made a recount of the model copies due.

## A restarted member counted as withholding

The history checker failed twice, with an inclusion of 76% and with a stall of 30 s. A healthy member was excluded as `upload_too_slow` in every round. Its old process had failed while it was asked for chunks, and its new one passed the probe. It sent no chunk in that round and had no owner weight, because it was catching up. That matched the rule for withholding. Its 16 rounds never ended if `min_updates` needed its update.

Only a first probe that passes at once on an old link counts now, and the exclusion also ends with time. Three scenarios did not reproduce the bug, because the member had delivered a chunk in that round, or was no longer asked. It must fail during the gather.
