# Members that are online, but hold a round

The failure detector judges heartbeats. Four faults leave those intact. With five peers, one wrong SHA-256 or an idle leader stopped all rounds, and a member that served no chunks or a path that dropped large packets delayed every round by up to an interval.

## A wrong hash

The leader counted two results and proposed the first. Every other member then downloaded the model, found another hash, and started again, which counted as progress.

- The leader now needs two equal results. With only two voters no third can decide, so a member whose result no neighbor shares gathers once more. A study's only member hashes twice.
- Progress is a high-water mark per object. A model's second download still counts, because a list can return; a third does not.
- Side effect: the repeated gather also repaired the corrupt chunk in the test that deletes the digest check, so that test now also requires that no result was disputed.

## An idle leader

- **A fixed time after the deadline** was rejected: a healthy round of several GB can take any time.
- **A follower's own progress** was rejected: a fast member finishes long before the slow majority.
- **Chosen:** the leader's heartbeat carries the sum of the members' high-water marks. The sum is bounded, so a looping leader cannot raise it forever.

The first timer was ten failure timeouts, to outlast the leader's own two remedies of four each. Counting the reassignment as a step of progress allows six. In the history checker, with rounds of 1 s, the longest gap between commits was then 13.4 s. In secure rounds the idle leader first resigned by itself without a warning, because it took the unproposed decision for a stalled merge.

The first version also deposed healthy leaders whenever the collection outlasted the timer: the seal's directive shortened the timer before the next heartbeat restarted it. The tests had only short intervals. A directive's new stage now restarts the timer too.

## No chunks

A missing reply proves nothing, because a source holds a request until the chunk exists.

- **Probing every new link** was rejected: it adds 9 KiB per link to the reconnections after an outage.
- **Chosen:** probe only a source that has delivered nothing for half a failure timeout, first with a small request and then with a large reply. A crash or a partition fails the small one.
- A report excludes an update only from the next round on. Otherwise a disk that stalls for some seconds could cost a healthy update. So the first round still pays the whole time.

With five real peers, `close_early` and an interval of 30 s, the rounds with a non-serving member took 32.9, 0.3 and 0.3 s, and those before the fault 0.6 and 0.4 s. `tests/operations/test_firewalls.py` drops packets above 1,400 bytes between network namespaces.

**Open:** the probe's chunk is padding. A member that answers it, but withholds real chunks, still delays each round.

## The slow end in groups of two

The planner inferred the slow member from who waited for whom. In small groups, a healthy owner that waits for the slow one looks the same. Each receiver now reports the links that stay busy with one reply, and the leader blames the member that is an end of all of them, if there are at least two. A peer's only slow link also relays last.

| `tests/simulator/test_small_groups.py` | Failing seeds before | With the reports |
|---|---|---|
| A saturated leader costs a healthy update | 18 of 48 | 2 of 48 |
| A slow link delays a round by over 45 s | 4 of 12 | 0 of 12 |

In both remaining seeds the slow leader's late directive made another owner seem to lag, so such a leader now blames no other sole owner.
