# The time of a secure round

## Problem

On workload A a secure round committed after 12.6 s, against a target of 7 and the 9.8 of c56d586, and a first round after 17.2. [secure-aggregation.md](secure-aggregation.md) has the protocol and the earlier attempts.

Unless stated, a row is one run of `close_round --parameters 200000000 --secure-aggregation --rounds 3` on virtual machines with 4 AMD EPYC cores, 1 Gbit/s and 50 ms. Each machine's traffic and CPU time were sampled every 50 ms, and the peers logged their phases. Every check passed. The hypervisors withheld up to one core of the slowest machine, and rows on different machines can differ by a second. **40 and 128 machines were not run.**

## Roofline

The gather cannot start before the decision, so the two transfers add up. Seconds at 120 MB/s with 24 owners:

| Phase | Steady round: floor | Measured | First round: floor | Measured |
|---|---|---|---|---|
| Until the first byte leaves: an announcement, or a complete update and the scale | 0.05 | 0.1 | 0.7 | 0.8 |
| Scatter and copies: 420 MB, or 630 MB with 24-bit codes | 3.5 | 3.8 | 5.3 | 5.7 |
| The slowest connection, its last sum and copy, and the sync | 0.05 | 0.65 | 0.05 | 0.5 |
| Status, proposal, vote, commit and release | 0.15 | 0.2 | 0.15 | 0.2 |
| Gather: 195 MB | 1.65 | 1.95 | 1.65 | 1.9 |
| Proposal and commit | 0.05 | 0.05 | 0.05 | 0.1 |
| **Commit** | **5.45** | **6.76** | **7.9** | **9.19** |

The measured columns are rounds 3 and 1 of e24796c. A first round's floor is at its target of 8 s, so that target needs fewer bytes or an earlier scale. With 40 owners the copies are 0.1 s shorter, and the pair masks take 0.25 more CPU seconds while the site trains.

## Result

| Machines | Code | First round | Later rounds | Their CPU seconds |
|---|---|---|---|---|
| 8 | Start (f5efc94) | 15.0 | 9.6, 11.3 | 11.5, 11.9 |
| 8 | Masking in batches and streamed sums, with the batches of the common submit path (4e453f7, before a rebase) | 12.4 | 8.2, 8.9 | 10.1, 9.7 |
| The same 8 | That, and native connections (3edbb99, before a rebase) | 11.2 | 7.2, 7.4 | 8.6, 8.7 |
| 24 | The same code | 10.5 | 7.2 with 22 owners; 6.8 | 8.3, 8.7 |
| Another 24 | e24796c | 9.2 | 7.6 with 21 owners; 6.8 | 8.6, 8.7 |

The last adoption follows after 0.4 to 0.7 s on 24 machines, and a peer uses up to 1.08 GB. **The targets of 8 s for a first round and of 7 CPU seconds are missed.** In `perf` on 6 local peers the ring's kernels and masks are 8% of a peer's samples. The rest is the kernel (33%), the interpreter (18%), SHA-256 and TLS (17%) and BLAKE3 (10%).

With `--interval 24 --stragglers 0.13 --seed 3` on 24 machines, e24796c committed 2.3 and 2.2 s after the deadline, and included every timely site. A first round had included 34 to 48% before, on 8 machines.

## What each change gained

| Change | Why | Gain by itself |
|---|---|---|
| Each ring kernel runs once per batch of chunks | A chunk took the GIL back about twelve times, and each time a thread slept. The peer used 1.7 of 4 cores. | Not separated from the next row and the common batches: the median submission fell from 2.1 to 1.2 s. The link still carried only 35 MB/s meanwhile, until the connections left the event loop. |
| The submission's threads add the self mask and hash the chunk. Without a scale, a job does that from the staged update, ahead of the requests. | A first round encoded each reply on the event loop, which was 85% busy. | A first round's scatter rose from about 80 to 95 MB/s. A reply is now sent from the scratch like a plain one. |
| The masked sums are written while they arrive | The whole file was written and synced after the last copy. | From the last copy to the saved file, on 8 machines: 1.05 s in a first round and 0.15 s later, and then under 0.02 s |
| The keystream is added in the loop that computes it, in tiles of all masks | Each mask was stored and loaded again. | 39 masks of 400 MB: 0.80 to 1.10 CPU seconds became 0.64 to 0.66, in three alternating runs. One mask rose from 0.02 to 0.03. |
| A slow machine keeps its chunks if its upload takes longer than its submission (e44c4da) | The decision waits for the uploads, and 21 owners receive a seventh more than 24. | Inferred, not run again on 24 machines: the three rounds with 21 or 22 owners took 7.2 to 7.6 s, and the two with 24 took 6.8. |
| A trainer's lead includes the whole submission in a first round and with `clipped_mean` | Their uploads cannot overlap the submission. | Not separated from the faster upload in the run with `--interval 24` |
| The masked list is predicted once every site has announced an update | The copies started only at the seal. | **None on A,** see below |

### The early prediction

**A wrong guess** was that the copies cause the idle link before the decision, because each travels on one connection. On the same 24 machines, a first round took 9.09 s without the early prediction and 9.19 with it, and a second round 7.48 and 7.63.

It gains before a deadline that nobody misses. With `--peers 6 --parameters 50000000 --link-mbit 100 --interval 40 --rounds 4` on one busy machine, the commit followed the seal after 5.0, 4.1, 3.9 and 4.0 s, against 6.7, 5.4, 5.7 and 5.5. From the second round on the trainers stop as much earlier, because the copies lower the measured upload rate. It was kept for the earlier commit.

A second early prediction failed the bound on an owner's memory when a site keeps restarting, because the sums of a wrong prediction are kept for a successor. There is now one before the margin.

The prediction releases nothing, so `spec/unmasking.pml` is unchanged. A holder of a predicted sum learns no more than an owner that holds its masked inputs.

### What the link still waits for

The machines use BBR. After all other transfers had ended, single connections from a site to an owner stayed at 6 to 12 MB/s for up to a second, although both links were idle. Every sum needs every site's chunk, and the decision needs every sum, so the slowest of 552 connections sets its time. A plain round hides that behind the gather. Other congestion controls were not tried.

Spreading each owner's copies over all other owners would balance the connections. It was not built: nearly any three failed members would then hold the only copies of some chunk.

## Workload C

`close_round --link-mbit 100 --secure-aggregation --rounds 5` on one virtual machine with 32 cores, in three alternating runs. Its host withheld 2 to 7 cores on average. Each figure is the median of a run's later rounds.

| Code | Last adoption | CPU seconds per peer |
|---|---|---|
| f5efc94 | 2.95, 3.49, 3.45 | 1.32, 1.45, 1.39 |
| 390a281 | 2.83, 2.88, 2.38 | 1.22, 1.31, 1.24 |

**The target of 1.8 s is missed.** The links need 1.34 s, and the 40 peers' CPU time needs 1.55 s of the 32 cores. In a profile on another machine most of the time with the GIL was in sending, scheduling and serving small requests, and about a tenth in masks and shares.

## Workload E

E ran on one machine with an eighth of the model and of the rates, and no delay: `--parameters 25000000 --link-mbit 22x125,14x12.5,4x3.75 --stragglers 0.1 --seed 3 --interval 240 --rounds 2`. The wait of 8.7 s after the decision, which 83f8485 had on 40 machines, did not appear: the commit followed after 2.4 s. Its cause was not found.

| Code | Commit after the deadline | Inclusion |
|---|---|---|
| 5311f81, first round | 3.6 | 44% |
| e00dbee, first and second round | 2.8, 2.9 | 100% |

The first run found a fault of every encoding. On a slow link the requests of 22 owners waited in the pacer for longer than a call does. The owners repeated them, and the site answered both. Three of the four slowest sites each had 380 to 500 such calls, for updates of about 380 chunks, and were excluded as `upload_too_slow`. A request that the pacer holds for one failure timeout is now refused.

## Faults and a slow machine

One run of e44c4da on 8 machines, with `--rounds 5 --fault-delay-seconds 2 --fault 3:kill:leader --fault 5:pause:owner`. In its first two rounds the hypervisor withheld up to 2.2 cores of one machine, which then sent 60 MB/s.

| Round | First | Quiet | Leader killed | Owner paused |
|---|---|---|---|---|
| Commit | 15.0 | 9.3 | 9.2 | 11.7 |

Against the 7.2 s of 8 healthy machines, the faults add 2.0 and 4.5 s; the target is 5. The first round moved the slow machine's chunks after 8.2 s. That changes the holders of nearly all copies, and each site sent 0.17 model sizes more. At its rate that machine would have needed until 12 s without the move, and the sums were saved after 12.6, so the rule for moves was left as it is. None of the 16 other rounds since the masking in batches moved chunks.
