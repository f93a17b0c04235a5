# Keeping the links full

## Problem

On workload C, `lossless` had become slower than 805bf59 ([comparisons.md](comparisons.md)), and on A one slow machine set the last adoption at twice the commit. The workloads are those of [docs/performance.md](../docs/performance.md#closing-a-round).

Each peer logged its phases and, every 50 ms, its traffic and CPU time. That tracer slows the peers a little and was on in every run below. A row is one run with one or two steady rounds, so differences under 0.1 s on C and under 0.7 s on A are noise. C ran on an idle machine with 32 AMD EPYC cores. A, E and F ran on 40 virtual machines with 4 cores, whose hypervisors withheld up to one core of the slowest.

## Roofline of C

A link carries 11.96 MB/s. A site sends 24.8 MB with `lossless`, 10.4 MB with `int8`, 2.8 MB with `int2` and 16 MB with secure aggregation: 2.07, 0.87, 0.23 and 1.34 s. The 40 submissions share the cores, so the first byte leaves after about 0.1 s. Both directions of every link must be busy throughout, because no site can make up for idle time.

## Why C was slow

| Cause | Evidence |
|---|---|
| A request had 3 of an owner's 8 chunks, and with `int8` 7. | The window held 8 requests for 39 sources. A few late owners blocked it, and the last sites received 3 to 5 MB/s in the middle of the gather. With spread submissions no chunk could be merged until 3/8 of the last upload had arrived. That matches the late first gather against 805bf59, whose code was not traced again. |
| Merged chunks were not paced. | An owner sent its replies to 39 sites at once, which is more than its link's queue holds. One site in most rounds finished its reduce up to 1 s after the median. |
| The last site kept its chunks if its upload was shorter than half a heartbeat interval. | With `int8` and spread submissions, the other links were idle from 0.6 s until the commit at 0.94 to 1.01 s. |

| Change, `lossless` at once | Commit | Last adoption |
|---|---|---|
| Start (0a924d0) | 2.70, 3.25 | 3.32, 3.45 |
| Alone: half the minimum window | 2.66, 2.66 | 3.05, 3.12 |
| Eight requests per share; lower priorities keep a quarter of the window; the pacer ranks by row | 2.73, 2.94 | 2.94, 3.16 |
| That, and paced merged chunks (kept) | 2.30, 2.31 | 2.54, 2.55 |
| Then an exact round trip instead of the one measured under load | 2.41, 2.59 | 2.63, 2.79 |
| That, and a pace of up to 1.5 capacities | 2.37, 2.40 | 2.56, 2.60 |
| Instead merged chunks that trail the update by a quarter of the model | 2.41, 2.39 | 2.59, 2.57 |

Small requests alone, set through the constants, took the commit of `int8` from 1.44 and 1.49 s to 1.15 and 1.27 s, for 0.15 more CPU seconds per peer. The update still goes before all merged chunks: interleaving gained nothing, and a site that fails during the scatter would waste the gather so far.

| Last adoption on a257383, with the shared-memory hand-over | `int8` | `int2` | Secure |
|---|---|---|---|
| At once, second round | 1.27 | 0.68 | 2.25 |
| Spread over 45 s, first round, two runs, before the last site's chunks moved | 1.09, 1.15 | 0.52, 0.56 | 2.42, 2.51 |

The two spread runs of `lossless` were decided after 1.31 and 1.47 s. At once, `int8` and `int2` keep 75% of a core busy in each of the 40 peers, so the 32 cores are the limit as much as the links. A secure round leaves the links idle for 0.5 s while it copies, saves, decides and unmasks the sums.

## From the last chunk to the commit

Two members' results go to the leader, the proposal comes back, the vote goes out, and the commit comes back: two round trips. A member syncs the difference or the model, its vote and the entry. The first round trip overlaps the gather of the majority, unless all members wait for the same owner. On A all of it takes 0.10 to 0.14 s after the median gather, and on C 0.03 s, so nothing was removed. Adoption adds 0.2 s on A.

## Slow machines

With `int8` on A the links carried only 75 MB/s, while a peer used 1.3 cores and its machine had 1.5 idle. [native-streams.md](native-streams.md) has the cause. Submissions took 1.2 s on the fastest machine, 2.4 s on the median one and 4.6 s on the slowest, and the commit followed the slowest by 1 s.

| Attempt, commit of the second round | `int2` | `int8` | Verdict |
|---|---|---|---|
| Start (6b10c0a) | 3.9, 4.1 | 5.5, 6.0 | |
| A pace of up to 2 capacities | | 5.7 | No gain, also for `lossless` (10.7 against 9.9) |
| That, and each thread pinned to a core | | 7.2 | No gain |
| No chunks for the slowest 55% (`int2`) or 33% of the machines | 3.9 | 6.5 | No gain |

**Wrong guess: fewer, faster owners.** A site without chunks submitted in 1.1 to 2.2 s, whichever machine it had, and an owner in up to 4.6 s. So most of the difference was the owner's work and not the machine, and each relieved owner made the others slower. A planner that chose the number of owners from a cost model was drafted and not built.

Once the submission had its own threads (72bda09), the slowest took 2.0 s, but the commit of `int2` still 4.4 s. The median owner had reduced at 2.3 s and one at 4.2 s. A job of the reduce had one chunk, because its size was limited by the decoded inputs, and every job waited for a busy event loop.

| Change | `int2`: first commit; second; its last adoption | `int8`: the same |
|---|---|---|
| 72bda09 | 4.9; 4.4; 5.5 | 6.7; 5.2; 6.6 |
| Alone: requests of 9 chunks instead of 4, and a whole window for the gather | 4.2; 3.4; 4.2 | |
| Alone: up to three jobs of four chunks in the reduce | 3.6; 3.4; 5.6 | |
| That, and no window for the gather while the scatter fills it | 3.8; 3.4; 4.7 | |
| The jobs, and requests of at least a tenth of a round trip, up to 8 chunks (kept) | 3.3; 3.1; 4.7 | 6.0; 5.0; 6.9 |

The last adopter is nearly always the slowest submitter or owner, and its gather takes 2 to 3 s after that work. Its processor is busy throughout, so no order of the work shortens it.

## Spread submissions with input backups

Workload B with `int8`, on 18 or 20 machines with the submissions about 1 s apart, after [native-streams.md](native-streams.md). In three of five rounds all owners but the leader stopped merging from 0.4 s until the end of the last site's upload, and the commit took 3.7 to 4.5 s instead of 2.8 or 2.9.

Each owner had stopped at the first chunk that it inherited from the last site. It already pulled that chunk as an input backup, at the end of its list. The move changed only the order of that list, and Python compares dictionaries without their order, so the requests were not reordered. The comparison now includes the order.

| 16 peers on one overloaded machine, 80 MB, 100 Mbit/s, first round | Chunks of 305 hashed in the half seconds from 0.5, 1.0, 1.5 and 2.0 s |
|---|---|
| Before | 0, 0, 3, 39 |
| The order counts (kept) | 26, 74, 112, 156 |
| That, and an inherited chunk ignores its source's request limit | 0, 17, 64, 106 |

**Wrong guess: the request limit.** The last row's rule was built first, and alone left the stall as it was. In the simulator it also let a healthy site be dropped beside a saturated leader in 3 of 24 seeds, against 1 without it. It was removed. The only run on separate machines after the fix still had it: no stall, and commits after 3.35 and 3.02 s.

B remains above its 2.5 s for two reasons. With 18 machines, moving one or two owners adds 6 to 11% to every link's bytes. And a slow machine's probe measures 75 to 85 MB/s, although such machines carry 115 MB/s once submissions at once have raised the estimate. The pacer then keeps it near its estimate, because its backlog also counts the queues of the other ends. If that machine submits last, its upload takes 2.8 s instead of 1.7, and if it is an owner, the gather's tail is up to 0.9 s. That is not fixed.

## The link's rate after a short round

A rate sample spanned 64 MB, which is most of an `int2` round with its waits. Gigabit links then measured 21 to 35 MB/s, which halved the window and lowered owners' weights. A sample is now at most a quarter of an encoded update, and the median was 48 to 65 MB/s. An upload that has mostly kept up with its submission is no longer measured.

That was not enough on workload E: in the third round, 13 sites at 100 Mbit/s had become owners, because the gigabit links seemed less than five times as fast. After a transfer that is shorter than the probe, a link now keeps its probed rate, up to twice the measured one.

## A site at 30 Mbit/s

`seconds_left` subtracted the submit call, 1.1 uploads and the margin one after another, although the upload overlaps the call. In a first round it allowed no time for the call. The first upload was also paced at 1.05 times the probe's rate, which is up to a fifth too low; the limit is now 1.25.

| Workload E, `int2`, rounds of 45 s, f5a5ffb with the parallel reduce | Upload | Download after the deadline | Trainer idle | Commit after the deadline |
|---|---|---|---|---|
| First round | 17.9 | 14.0 | 34.5 | 0.6 |
| Second round | 15.2 | 14.0 | 35.7 | 0.6 |
| The leader pauses 1.7 s before the deadline | 20.1 | 16.9 | 35.7 | 3.5 |

**Wrong guess: the pace's limit.** With 1.25 the first upload still took 19.2 s. One reply is larger than such a link's path, so the pacer took every reply for congestion. It now allows one reply beside the path's bytes, and `seconds_left` takes the larger of the margin and a tenth of the upload instead of both.

| Workload E on 6d138a8 | Upload | Download after the deadline | Trainer idle | Commit after the deadline |
|---|---|---|---|---|
| `int2`, three rounds of 40 s | 15.3, 14.7, 14.2 | 14.6, 14.5, 14.1 | 35.6, 31.8, 30.9 | 0.5, 1.5, 0.8 |
| `int8`, first round | 57.1 | 59.2 | 128 | 2.3 |
| The same on f5a5ffb, before both changes | 69.7 | 59.5 | 134 | 4.5 |

An idle time of 30.9 s leaves 94.9% of a 600 s round for training. The link needs 29 s for these bytes, and the download cannot start before the fast sites have stopped training.

## Faults

Workload A on 13fbbbf, one round per fault. A cut drops all packets between the victim and the other peers.

| Encoding; time of the fault | Quiet commit | Fault | New plan at | Commit |
|---|---|---|---|---|
| `int8`; 2 s | 5.5 to 6.0, in earlier runs | Leader killed | 3.9 | 7.2 |
| | | Leader cut off | 4.5 | 7.8 |
| | | Owner paused | 4.4 | 7.5 |
| `int2`; 2.5 s | 3.9 to 4.1, in earlier runs | Owner killed | 4.4 | 6.7 |
| | | Leader paused | 5.0 | 7.4 |

A fault costs 1.9 to 2.5 s of detection. If the victim's update is incomplete, the whole reduce and gather then run again. The nearer the fault is to the commit, the less of that overlaps the round, so `int2` misses the 3 s by up to 0.5 s. A shorter silence than 2 s would take busy TCP connections for failures ([failure-detector.md](failure-detector.md)).

The figures of 72bda09 were taken before that commit was rebased onto other changes.
