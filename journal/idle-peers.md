# Idle peers

## Problem

A peer that waited for its trainer used 25 ms of CPU per second with 60 members, and 10 with 1,000, which is a third of a 32-core machine. It ticked four times per heartbeat, and each heartbeat repeated the whole status to every neighbor.

## Options

| Option | Verdict |
|---|---|
| Each component returns a deadline, and a follower sleeps until the earliest | Chosen. The leader still ticks four times per heartbeat, because its plan has many timers. |
| A heartbeat omits a report that its receiver was sent, and a receiver that lacks it asks | Chosen. An unknown report ID refreshes nothing, so a lost status never looks current. |
| Heartbeats at multiples of the interval on the wall clock | Chosen. A peer wakes once for all neighbors. |
| Full-rate heartbeats only to a few observers | Not built. Every link needs a byte within the failure timeout, so it saves at most half of the messages, and leaves less slack for a TCP stall. |
| TCP keepalives for the links | Not built. They do not notice a paused process. |

After any change a peer keeps ticking until the retry delay has passed, so a job that retries needs no deadline of its own. Disk maintenance has none either: the check of the free space now runs every 3 heartbeats instead of 2.5.

## CPU

`python -m benchmarks.idle_peers --peers N`, in ms per peer and second. The three changes were measured only together.

| Members | Before | After | Target |
|---|---|---|---|
| 60; three alternating runs on 32 shared cores at a load of 20 to 30 (357d2a6, 562d9c5) | 23.6, 26.7, 27.1 | 7.4, 9.1, 7.8 | 5 |
| 1,000; one run with `--parameters 100000` on 32 idle cores (ce9a27c) | 10 (c56d586, another method) | 4.5 | 2 |

Both targets are missed. At 40 members, 40% of the event loop's time receives messages, 20% sends them, and 25% is the rest of the tick. Only fewer messages would reach the targets.

## Less work per heartbeat and per tick

At 60 members, `perf` gave 62% of an idle peer's time to the interpreter, 22% to the kernel and 7% to TLS. A peer runs once per heartbeat interval, so its caches are always cold: a tick took 2.7 ms without its sends.

Each pair below ran at the same time, `idle_peers --peers 45 --parameters 100000` twice, on 32 shared cores at a load of 40 to 55. One run each.

| Change | ms per second, without and with it |
|---|---|
| A repeated heartbeat skips the checks that its report has passed; the state caches its derived values; records are built in C; a peer with over 16 links pings each less often; the checks of the disk take fewer thread switches (621a26d). Measured only together, and with the [native connections](native-streams.md). | 7.7, 6.1 |
| Two of three ticks of an idle follower only send the heartbeat and postpone the deadlines (1a341aa) | 5.9, 5.4 |

`benchmarks.detection_times --runs 9` printed the same times with and without the second change. On a virtual machine whose host withheld half of the processor time, 60 members took 12 ms between the two changes, so this figure depends on the host more than on either.

The kernel and TLS now take over 40%, which at 1,000 members is most of the target of 2 ms. Only fewer messages would reach it, and each way to send fewer finds some failure later:

| Not built | Why |
|---|---|
| Half the rate outside a few observers | A majority of the group must confirm a silence. |
| Half the rate to the column | A peer has one link into each other group, so nobody else tells it that this relay is silent. |
| Skipping the collection every 30 s if few objects were allocated | It takes 2 to 7 ms, and frees of other objects can hide a new cycle from the counter. |

## Detection times

`python -m benchmarks.detection_times --runs 21`: mean and worst virtual seconds with 9 members, whose heartbeat interval is 1 s.

| Fault | Before | After | After, with wall clocks up to 5 s apart |
|---|---|---|---|
| Member killed | 1.78, 1.95 | 1.59, 1.95 | 1.50, 1.95 |
| Leader killed | 1.79, 1.95 | 1.59, 1.95 | 1.67, 1.95 |
| Member paused or cut off | 2.04, 2.50 | 1.83, 2.30 | 1.59, 2.25 |
| Leader paused or cut off | 2.04, 2.50 | 1.83, 2.30 | 1.76, 2.15 |
| One link stalled | 4.80, 5.25 | 4.76, 5.25 | 4.63, 5.20 |

The detector now wakes at the instant of a silence. With 25 members in groups and 13 runs, no worst case exceeded its former value by more than the polling step of 0.05 s. The mean for a killed member was 2.19 instead of 2.05 s, with worst cases of 5.05 and 5.20 s.

## Missed wake-ups

In schedules with an odd seed, the simulator forces ticks on sleeping peers and fails if one changes anything (`simulator/deadlines.py`). It found that a member becomes congested when the *others'* delays fall. Two tests that had passed through lucky timing exposed more: the leader kept a successor that had just lost its disk until its next review, and restarted peers made former leaders poll all members.

## 1,000 peers on one machine

`python -m benchmarks.close_round --peers 1000 --rounds 2`, with debug logs, on 32 idle cores and 128 GB. One run per row; each pair is the first and the second round.

| Commit | Start-up | Last adoption | CPU seconds | MB |
|---|---|---|---|---|
| 562d9c5, `lossless` | 61 | 39, 43 | 1.15, 1.17 | 75, 75 |
| ce9a27c, `lossless` | 42 | 33, 51 | 0.91, 1.00 | 72, 75 |
| 549ac1c, `int2`, no debug logs | | 34, unfinished | | |

The targets of 25 s, 0.5 CPU seconds and 65 MB are missed. The cores are saturated until the seal after 9 s. During the gather the kernel took up to half of the time and read about 600 MB/s back, because the peers and two models each exceed the memory. In the round of 51 s the last sum came 33 s after the seal, and the median peer sent 1.69 model sizes instead of 1.33. That run followed an `int2` run that was killed at its timeout without a result. The next `int2` run had not finished its second round 185 s after its start, so its models were not checked. Both rounds are analyzed in [slow-second-round.md](slow-second-round.md), and [crowded-machine.md](crowded-machine.md) has the later work.

| Tried | Result |
|---|---|
| A leaderless peer no longer looks for a route to every member in each step | Kept. That search was half of a profile of 62 starting peers among 1,000 members. |
| Chunk work on the event loop, 64 peers on 8 cores | 0.35 and 0.33 against 0.26 and 0.35 CPU seconds: no gain |
| One compute thread; hashing in sixteenths of the model | Within 5 MB and 0.05 CPU seconds |
| Filling the launcher's free allocator slots before the fork | 26.7 against 26.6 MB. Only 1.2 MB were free. |
| `malloc_trim` after a round | Frees 3 to 17 MB, but not at the peak. Not kept. |
| Caching the entry's encoding | Not built. An entry of 1,000 updates takes 3 ms to hash, 12 to validate and 7 to append. |

`cluster up --train` with 100 peers, three alternating runs on a busy machine, per peer and round. The wall times, 3.6 to 5.5 s, show no difference.

| Version | CPU seconds | MB |
|---|---|---|
| c56d586, `lossless` | 0.46, 0.46, 0.43 | 68 |
| ce9a27c, `lossless` | 0.45, 0.46, 0.39 | 57 |
| ce9a27c, `int2` | 0.41, 0.41, 0.35 | 37 |

The figures of 562d9c5 were taken before that commit was rebased onto other changes.
