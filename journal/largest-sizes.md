# The largest sizes

## The questions that need separate machines

One machine with 128 GB of memory holds neither 72 models of 4.4 GB nor 16 of 8 GB.

1. Does workload J work with its real deadlines of 600 s, and what do a killed owner and a paused leader add?
2. Do 16 sites with sharded trainers close rounds of 4 billion bfloat16 parameters? What bounds them?
3. Does secure aggregation work with J's model, and does the link, the disk or the processor bound it?

## Method

The machines were virtual, with AMD EPYC cores, 4 GiB of memory per core and 25.5 GB of free disk. The round trip was 50 ms, and their tunnels used the same cores. The hosts withheld up to 67% of a single machine's CPU time, and single disks were saturated for up to 100 s. The three workloads ran at the same time and may have shared hosts. **Each row is one round of a single run.** Inclusion was 100% in all of them.

Cells with three numbers are the seconds at which half, 90% and all of the sites had finished a phase. [The first table of J](where-the-time-goes.md#method) defines *bound*.

## Bugs

| Bug | State |
|---|---|
| [Slow writes stop a site's upload](bug-slow-writes-stop-a-sites-upload.md) | Fixed |
| [Closing a deleted file blocks the event loop](bug-closing-a-deleted-file-blocks-the-event-loop.md) | Fixed |
| [A slow disk is reported as a degraded link](bug-slow-disk-reported-as-degraded-link.md) | Fixed |
| [`save_model` keeps the module alive](bug-save-model-keeps-the-module-alive.md) | Fixed |
| [The disk estimate assumes equal shares](bug-disk-estimate-assumes-equal-shares.md) | Open |

## J with deadlines of 600 s

72 machines with 6 cores ran 383bd448, **before those fixes**, for three rounds. Each fault came 28 s after its victim's submission began. NumPy reproduced every block of every model, and each victim was current again 13 to 20 s after its return. The limit is [34 s from the last submission](where-the-time-goes.md#the-limit), which is about the deadline.

| Seconds after the deadline | First round | An owner is killed at -5.0 | The leader is paused at -6.7 |
|---|---|---|---|
| The submit call starts | -37.6, -37.5, -37.4 | -38.5, -33.0, -33.0 | -41.8, -34.7, -34.7 |
| The update is signed | -31.5, -23.9, -5.0 | -33.4, -23.7, -11.9 | -34.8, -25.5, -14.8 |
| The owner has merged its chunks | 13.3, 14.0, 22.6 | 27.1, 31.6, 39.7 | 15.1, 16.9, 17.6 |
| The model is gathered and hashed | 23.1, 62.2, 66.8 | 40.5, 78.6, 86.4 | 24.5, 72.8, 77.0 |
| **Commit** | **23.3** | **40.8** | **24.8** |
| The trainer has read the model | 25.1, 62.9, 68.8 | 42.8, 79.4, 87.4 | 26.5, 74.3, 78.2 |
| From the last submission to the commit; times the limit | 60.7; 1.8 | 73.8; 2.2 | 59.5; 1.8 |
| Fast sites bound by the link, the cores, the disk; waiting | 34, 6, 1; 59% | 36, 2, 5; 57% | 33, 2, 2; 63% |
| Medium sites | 48, 2, 1; 49% | 21, 2, 1; 76% | 27, 4, 3; 67% |
| Slow sites | 93, 0, 0; 6% | 88, 1, 0; 11% | 91, 0, 0; 8% |
| CPU time withheld from the fast sites | 16% | 15% | 16% |

**Why the last ones were last.** The slow links adopt last. Each commit waited for a few machines:

- First round: three owners lost 55 to 67% of their CPU time, and their chunks moved 6 and 8 s after the deadline. Another owner merged its last chunks 9 s after the median.
- Killed owner: the leader replaced it after 0.6 s. Then the disks of an owner and of a medium site were saturated, and both stopped sending. The other links were nearly idle from 13 to 26 s. That is the first bug above. Three more owners' chunks moved, at 10, 19 and 36 s.
- Paused leader: its successor led after 3.6 s. The owners needed 5 to 12 s to merge again. The chunks of two more owners moved at 10 and 12 s: one had a stalled disk, and one lost 55% of its CPU time.

**The target of 5 s for a fault is not met.** Against this run's first round, the faults added 17.5 and 1.5 s. But that round was itself slow, and against the 10.8 s of the earlier steady round they added 30 and 14 s. Three rounds on these machines cannot separate a fault's cost from the spread.

What stands in the way is unchanged: 3 s to detect a pause, 3.8 s for the slow links' second upload, and a second merge, decoding and hash of nearly the whole model. Each later move of chunks repeats that upload. `benchmarks.simulated_links` gives all sites the same update, so its patches are too small, and it charges no time for cores or disks. [A later entry](fault-cost.md) has the roofline and two attempts.

## 16 sites with 4 billion bfloat16 parameters

The full size fits: 8.05 GB in `int2`, four FSDP2 ranks on each machine's 8 cores and 32 GiB, and links of 1,000 Mbit/s. Every module had the ledger's hash after every round, and the steps' relative error was 0.20.

The limit is 16 s: a site sends 15/16 of an update of about 1.05 GB, and as much of merged chunks. The first peer and its rank 0 used 133 to 180 CPU seconds in a round, or 17 to 23 s of all cores.

| Code | Commit, by round | Training blocked at the last site |
|---|---|---|
| 383bd448 | 48, 72, 40 | 77, 90, 100 |
| With the fixes for the probe, the close and `save_model` | 35, 63, 64, 65 | 52, 81, 84, 99 |
| Also with the threads for replies | 42, 38, 104 | 79, 65, 154 |

Other changes landed between these runs, and the disks' spread exceeds their differences. The last run:

| Seconds after the last trainer's call | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| The update is signed | 14.2, 34.0, 35.6 | 16.2, 26.5, 31.8 | 15.8, 19.0, 101.9 |
| It is uploaded | 39.3, 40.1, 40.2 | 32.5, 35.1, 36.5 | 45.2, 90.8, 102.9 |
| The owner has merged its chunks | 38.4, 40.4, 41.0 | 32.7, 34.3, 37.7 | 103.1, 103.3, 103.9 |
| The model is gathered and hashed | 42.1, 51.5, 53.1 | 38.0, 42.5, 46.2 | 104.4, 104.9, 105.2 |
| The training continues | 51.6, 61.1, 79.3 | 47.4, 52.6, 65.3 | 114.5, 125.3, 153.5 |
| Bound by the link, the cores, the disk; waiting | 3, 22, 16; 59% | 5, 19, 15; 62% | 3, 5, 8; 84% |

**The slowest submit call sets the commit,** which followed it after 3 to 7 s in this run, and after 11 to 43 s in the two earlier ones. In round 3 that site's disk was 96% busy throughout. A large update is written to a temporary file, so a stalled disk still slows its submission, and `close_early` waits for every site.

Rank 0 held 0.26 models beside its module, and the peer 0.11. The disk peaked at 2.9 to 3.1 models. It was smaller than the estimate of 30 GB, so after each commit the peers reported it full for some seconds, until the previous model was deleted. No round failed for that.

## Secure aggregation at J's size

Five machines with 6 cores and 1,000 Mbit/s. **1.1 billion float32 parameters do not fit their disks:** `cluster up` refuses, because it needs 30.4 GB, or 6.9 models. So the runs had 0.9 billion, or 3.6 GB. The disk peaked at 5.1 to 6.3 models, and a peer's memory at 0.78 GB. NumPy reproduced every block.

A site sends and receives about one model, so the limit is 28 s.

| Seconds after the last submit call starts; half and all of the sites | First round | Second | An owner is killed at 20 s |
|---|---|---|---|
| The update is signed | 5.9, 22.8 | 9.8, 22.8 | 12.6, 15.3 |
| It is uploaded | 36.6, 39.8 | 36.9, 43.1 | 39.6, 44.9 |
| The masks are released, at all owners | 45.1 | 46.1 | 55.9 |
| The owner has unmasked its chunks | 49.7, 55.5 | 58.6, 62.8 | 64.8, 67.8 |
| **Commit** | **56.8** | **63.2** | **69.1** |
| The trainer has read the model | 57.7, 62.6 | 64.4, 86.9 | 72.0, 74.3 |
| Bound by the link, the cores, the disk; waiting | 20, 10, 4; 66% | 13, 2, 12; 74% | 12, 0, 9; 79% |

That is 2.0 to 2.5 times the limit. The upload, the copies of the sums and the gather follow each other, and each waits for the slowest of five machines. In the first two rounds one machine needed 23 s for its submit call and lost its chunks, so that all sites uploaded a part again. The one that was inspected had lost 40% of its CPU time.

**The disk is the first limit.** In a second run, with the fixes for the close and the probe, one disk was held to 80 MiB/s. The three rounds committed after 80 to 84 s, and that site's upload took 51 to 64 s.

In the first run, one peer with a saturated disk used no CPU for 3 s in the middle of a round, and its links failed. No stack was taken. The second run showed no such stop, so the blocking close is a likely cause, but not a proven one.
