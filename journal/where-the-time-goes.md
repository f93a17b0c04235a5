# Where the time of workload J goes

## The questions that need 72 machines

[The first run of J](seventy-two-hospitals.md) recorded times, and not their causes. The simulator and 18 machines reproduce neither of its two problems.

1. Why do later rounds commit after 20 s, and the first after 10? Are the links, the cores or the disks busy, or do the sites wait?
2. Why does a fast site's upload end after the deadline, so that its failure repeats the gather?
3. Does a change that removes those causes work at this size?

Two more questions need separate machines: do workloads A and F still meet their figures after two releases of added checks, and do 1,000 peers commit through churn and faults? [The manual](../docs/performance.md) has those results.

## Method

72 virtual machines with 6 cores each had links of 24 x 1,000, 40 x 300 and 8 x 100 Mbit/s, and a round trip of 50 ms. The model had 4.4 GB, and its `int8` encoding, M, 1.12 GB. 10% of the sites missed each deadline. **The deadlines were 270 s apart instead of 600,** which shortens the grace period from 30 to 13.5 s. All runs used the same machines, one after the other, and NumPy reproduced every block of every model.

`close_round --sample-activity` reads each site's interface counters, threads, cores and disk twice a second, and `benchmarks.time_table` prints the tables. A sample is *bound* by the first of the link, the cores and the disk that was 85% busy, and otherwise the site *waits*.

The commit counts from the deadline, but the work starts when the last sites submit, 30 to 34 s earlier. So the comparisons also give the *whole* time from that submission, which an earlier `seconds_left` cannot improve.

## The limit

| Resource | Work after the last submission starts | Seconds |
|---|---|--:|
| A medium site's downlink; the commit needs 13 of them | 1 M at 37.5 MB/s | 30 |
| An owner's uplink | Its update, its input backups, and a 24th of the model for 63 sites and for a third of 8 slow ones: 3.8 M at 125 MB/s | **34** |
| An owner's downlink | A 24th of about 59 updates, and the model: 3.5 M | 32 |
| An owner's cores | 80 CPU seconds in a whole round, on 6 cores | 13 |
| A site's disk | 1 M at about 200 MB/s | 6 |
| A slow site's link, until its adoption | 1 M at 12.5 MB/s | 90 |

**Wrong guess:** the first run blamed the machines' tunnels for fast links that carried 75 to 90 MB/s. Plain TCP among the 24 fast machines carried a median of 125 MB/s, and 102 at the slowest.

## The table

The second round of the last run, at fd8417b6. **It committed 10.8 s after the deadline, which is 43.8 s whole, or 1.29 times the limit of 34 s.** The last site adopted the model after 103 s whole, or 1.14 times its limit. Inclusion was 100%.

Seconds after the deadline at which half, 90% and all of the sites had finished a phase:

| Phase | All | 1,000 Mbit/s | 300 Mbit/s | 100 Mbit/s |
|---|---|---|---|---|
| The submit call starts | -38.4, -33.0, -32.9 | -33.0, -32.9, -32.9 | -38.7, -37.2, -36.3 | -101.4, -100.2, -100.2 |
| The update is signed | -34.7, -27.2, -21.5 | -27.9, -23.0, -21.5 | -35.3, -33.6, -32.9 | -98.6, -97.4, -97.4 |
| The owner has merged its chunks | 3.6, 4.1, 4.8 | 3.6, 4.1, 4.8 | | |
| The model is gathered and hashed | 10.8, 62.9, 67.6 | 10.5, 10.7, 10.9 | 10.8, 10.9, 11.0 | 66.6, 67.6, 67.6 |
| The commit is known | 10.9, 11.0, 11.1 | 10.9, 11.0, 11.0 | 10.9, 11.0, 11.0 | 11.0, 11.1, 11.1 |
| The trainer has read the model | 11.8, 63.2, 70.1 | 12.0, 12.4, 12.4 | 11.5, 11.8, 12.0 | 67.3, 70.1, 70.1 |

From a site's submit call until 90% of the sites with its link had the model:

| Sites | Bound by the link | The cores | The disk | Waiting | Mean use: uplink | Downlink | Cores | Withheld by the host | Disk |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,000 Mbit/s | 72% | 1% | 0% | 27% | 80% | 69% | 34% | 10% | 9% |
| 300 Mbit/s | 56% | 0% | 0% | 43% | 62% | 60% | 18% | 7% | 6% |
| 100 Mbit/s | 96% | 0% | 0% | 4% | 61% | 53% | 10% | 3% | 2% |

| The waiting, as a part of that time | Fast | Medium | Their busier direction meanwhile |
|---|--:|--:|---|
| For the last submissions and the first merged chunks, until -30 s | 5% | 5% | 60% |
| For the owners' uplinks, until the deadline | 11% | 28% | 67 to 75% |
| For the slow sites' second upload of the moved chunks, until 5 s | 4% | 6% | 60 to 70% |
| For the last owners' chunks | 7% | 5% | 20 to 25% |

**Why the last ones were last.** The eight slow sites adopt last because of their links. Among the others there is hardly a tail from 90% to the last, because every site waits for the same last chunks. Those come from the machines whose hosts withheld 30 to 39% of their CPU time. They sent 99 to 107 MB/s, where the others sent about 112.

## Runs and changes

Cells are the commit, and in parentheses the whole time. A fault came 28 s after its victim's submission began, and 33 s in the first run, so the victim's upload was nearly complete. That is the worst moment.

| Code | First round | Later rounds | A killed owner | A paused leader |
|---|---|---|---|---|
| 87475b42, before | 11.4 (44.6) | 14.7 (44.6) | 37.4 (67.4) | 43.6, in the first run of J |
| ea609a43: patches, and changes 1 to 3 | 13.7 (47.5) | 12.1 (45.1), with change 4 | 18.6 (52.4) | 30.4 (63.3) |
| 2b99343c: also change 5, unlimited | 10.4 (44.2) | 12.1 (45.2), 11.3 (44.8) | 21.8 (55.0) | 43.2, and 99.8% inclusion |
| fd8417b6: change 5 once per round | 19.5 (53.3) | 10.8 (43.8) | 11.9 (45.1), but the victim had no update | 24.3 (57.7) |

**[Patches](chunk-patches.md) are the one clear gain:** a killed owner adds 7 to 10 s instead of 23. The other changes are within the spread of these single rounds, which the hosts' withheld CPU time dominates. In the first round of the last run, six owners lost 31 to 62% of theirs.

| | Change | Reason | Its own gain |
|---|---|---|---|
| 1 | A machine that submits slowly keeps its chunks if the median download takes longer. | Later rounds had 22 owners instead of 24, which adds 9% to each uplink. The two were not even the slow ones of that round. | 3.5 s, computed. Not visible in the runs, which still lost an owner in some rounds. |
| 2 | The common lead has a margin of 10%. | The first round's rate is a probe's mean, and later ones' a peak. So later rounds began 3.3 s later, and their uploads ended 4 s after the deadline. | 3.3 s of the commit, and nothing of the whole time. It only moves the start. |
| 3 | The list is predicted at most 1 s after the last submission is due. | The uplinks were a third full for the first 4 s. | The gather starts 2.5 s earlier. Not visible in the whole time. |
| 4 | The pacer queues 90 ms instead of 40. | The uplinks carry 110 of 125 MB/s. | None: 108 MB/s, and the uploads ended 4 s later. Not kept. |
| 5 | When the median owner has a quarter left, the rest of a slower owner's chunks move. | One or two slow owners made a tail of 4 to 11 s. | Simulated, with one of 12 owners at 70% of the rate: 8.9 to 4.2 s. On the machines, none that could be measured. |

Change 5 failed three times before it was kept:

- Extrapolating an owner's pace moved up to 4 of 16 equal owners in the simulator, and cost 0.5 s of 21. The estimate now assumes that the owner continues at the median pace.
- On the machines, it moved five owners in three steps after a paused leader. Each step stalled the gather for 1.5 s, because the inherited chunks come first and wait for the slow sites. Then the leader dropped one of those sites, whose estimate counted moved chunks that no heir would ask for. A round now has one such move, of at most two owners, and the estimate skips those chunks.
- A review found that only an owner's last chunk ran the self-test of its kernels. So an owner whose last chunks moved, or that crashed, escaped it. The first batch now runs it too.

## With `int2`

One run of two rounds with deadlines of 110 s. They committed after 7.7 and 20.9 s, and a slow site's upload and download took 50 and 58 s, where its link allows 46.

Here the links are idle, and the fast sites wait for 80% of the time. In the second round, two hosts withheld half of their machines' CPU time, so that a submit call took 18 and 28 s instead of 4. The leader waited for the grace period of 5.5 s, sealed the list without them, and the merge was repeated. **Inclusion was 96.7%, below the target of 98%.** The grace period of 10-minute rounds would have covered both. No merged chunk can precede the slowest submission's, so `int2` is bound by the slowest machine.

## What stands in the way

- **Without a fault, the owners' uplinks.** They carry 4 M each at 110 MB/s, which takes 41 of the 44 s. A deeper queue did not raise that rate, and the missing 12% are unexplained.
- **Serving a majority first** would commit after about 37 s whole, but 24 medium sites would then finish at 52 to 58 s instead of 44. The mean adoption would not improve, so it was not built.
- **Shares for the medium sites** would allow 37 s instead of 40 at these rates. They need weights of a 15th, where the ledger has quarters. Not built.
- **A kill adds 7 to 10 s and a pause 14, where the target is 5.** A pause takes 3 s to detect. The heirs need the failed owner's share from the slow sites again, which takes 3.8 s, and the patched part is decoded and hashed again in up to 8 s; these two overlap. The remaining owners then carry a 23rd more. [A later roofline](fault-cost.md#the-roofline-for-j) finds the patches' bytes to be the largest part.
- **Several slow machines at once.** Moving an owner's chunks costs the slowest link up to 3.8 s, so the chunks of more than two cannot move profitably.
