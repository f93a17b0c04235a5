# What limits a large round

## The problem

Workload K with `int2` and float32 blocked the training for 6.8 s, against a target of 3 s ([large-models.md](large-models.md)). *AVX2* is an idle older EPYC with 32 virtual cores. *Zen 5* was shared with other work, so its wall times are single runs that show a direction at most.

## Where the time goes

The second round of K on AVX2, with four sites and 2.15 GB, in the best of three runs after the changes below. The sites are equal, so the table has the last one only.

| | Seconds | Limit |
|---|--:|---|
| Submitted | 5.9 | 1.5, for one SHA-256 |
| Reduced | 6.0 | |
| Gathered | 6.1 | The same SHA-256 time, in parallel |
| Committed | 6.1 | |
| Adopted | 6.7 | About 3, for the cores |

- **Computing.** The peer uses 19 to 22 CPU seconds and the trainer 5, which is 3.0 to 3.4 s on a site's eight cores. That is the limit of this machine for the present passes. One SHA-256 and the adoption in series take about 2.1 s.
- **Sending.** TLS was not isolated with `int2`. With `int8` and two sites on Zen 5, its thread had 6% of the peer's CPU time.
- **Disk.** With the sites in `/dev/shm`, the last gather ended after 5.6 s, and on the disk after 5.7 to 6.4 s. So the disk does not bound the first two rounds, except when it stalls: two of the eleven runs below that used it waited 3 and 8 s for the difference's `fsync`.
- **Waiting.** On average 15 to 17 of the 32 cores are idle. A peer's threads spend 9 s in run queues, and most of the rest waiting for the GIL.

On Zen 5, `py-spy` found the GIL held for 2.5 s per round, in 2.3 million calls. No function has more than 11% of that, and the time is the same on one core, so it is not due to cache lines that move between cores. A thread that has released the GIL waits about 2 ms to get it back: a digest of 0.1 ms took 3.3 ms. A block of the submission released it 14 times.

## Removing one thing at a time

`python -m experiments.large_round_limits VARIANT --dtype float32 --parameters 5.4e8 --rounds 2` on AVX2, one run each. All but the second row had the large writeback windows that are described below. The gather's end is the figure to compare, because it leaves out the disk's stalls.

| Variant | Gathered | Blocked | Peer's CPU seconds | In run queues | Peer's memory, models |
|---|--:|--:|--:|--:|--:|
| Unchanged | 6.4 | 7.3 | 21.9 | 9.1 | 0.25 |
| Writeback windows of 4 MiB | 5.7 | 6.3 | 20.6 | 9.1 | 0.25 |
| In `/dev/shm` | 5.6 | 6.3 | 21.3 | 8.8 | 0.28 |
| One PyTorch thread | 6.1 | 6.9 | 21.2 | 9.0 | 0.26 |
| Each thread pinned to a core | 6.1 | 6.9 | 19.0 | 12.5 | 0.25 |
| `SCHED_BATCH` | 6.6 | 7.5 | 18.6 | 12.9 | 0.26 |
| Two sites | 4.7 | 5.1 | 19.0 | 6.5 | 0.26 |
| **Batches of 16 MiB instead of 8** | **4.5** | 8.5 | 22.1 | 5.1 | **0.43** |
| The same with pinned threads | 5.6 | 6.6 | 20.5 | 13.5 | 0.43 |
| No NumPy sample | 5.9 | 7.0 | 20.5 | 7.5 | 0.23 |
| No second run | 5.2 | 6.0 | 16.9 | 7.7 | 0.24 |
| Neither, and no checksums of the blocks and the base, distance or self-test | 4.2 | 13.2 | 14.9 | 6.1 | 0.23 |

Halving the number of batches gains nearly as much as removing every check, and saves no CPU time. So the cost is that of the handovers of the GIL, and not that of the kernels.

## Changes

| Change | Effect by itself |
|---|---|
| **A large model's NumPy sample follows the storing of its batch.** Among the other threads a sample took 0.6 s. The first chunk was sampled in the encoding and again in the merge, and the model's SHA-256 waited for both. | Two sites on Zen 5: the gather ended 0.2 s after the submission instead of 1.1 s, and the round took 3.7 s instead of 4.3. |
| A checksum shares the native call of its copy, read or digest. The ring's messages keep the GIL. | Five releases fewer per 8 MiB. Within the noise of Zen 5. |
| Fewer Python calls per chunk, and the sample of a 16-bit delta shares the call of the codes | Not timed alone |
| The SHA-256 takes all queued blocks with one release (`merge/sha256.py`). Its thread had needed 2.05 s for 1.45 s of hashing, and an HTTP body released the GIL for each received part. | Not timed alone |
| A digest of less than 640 KiB keeps the GIL | Four releases fewer per 8 MiB of `int2`. Not timed alone. |
| A callback raises the garbage collector's first threshold while it synchronizes | 20,000 tensors on Zen 5: collections fell from 0.7 s per round to 0.03 s, but the rounds on AVX2 show no gain. An [earlier attempt](trainer-memory.md#20000-tensors) only moved them, probably because it ended with each walk, while its objects were still alive. |

A deferred sample weakens no guarantee. Other jobs already stored their chunks while a sample ran. An update is signed after all its jobs have returned, and an owner's last batch repeats any unfinished sample before it is stored.

## Results

**On AVX2 the changes together do not shorten the blocked time.** 87475b42 and 67c0efa8 alternated three times, and the second also has other changes. The host was busy during its second run. All rows but the first ran at once, each with one site in `/dev/shm`, which hashes its model twice. They have `int2` and four cores unless stated. A cell has each run's median of the rounds after the first.

| Blocked seconds | Before | After |
|---|---|---|
| K, float32 | 20.7 (the disk stalled), 7.5, 7.0 | 7.5, 7.4, 6.7 |
| Its last gather | 6.6, 6.9, 6.4 | 6.1, 6.7, 6.1 |
| 800 MB of float32: PyTorch | 5.7, 5.8, 6.4 | 6.3, 6.6, 6.3 |
| `Client` | 6.3, 6.1, 6.2 | 6.5, 6.5, 6.3 |
| HTTP | 6.2, 6.4, 6.6 | 6.5, 7.0, 6.6 |
| 800 MB of bfloat16, PyTorch | 6.9, 7.2, 7.5 | 7.4, 7.6, 7.3 |
| 20,000 tensors, PyTorch | 4.1, 3.9, 4.2 | 3.7, 4.1, 4.0 |
| 4.4 GB of float32 with `int8` on six cores | 21.1, 20.9, 22.2 | 22.3, 24.7, 20.6 |
| Its submission | 5.0, 4.8, 5.1 | 4.9, 4.8, 4.9 |

At 800 MB the medians are 2 to 9% worse, and the submission ends about 1 s later. The probable cause is the deferred sample, with which the merge competes for the four cores earlier. That was not isolated. Models of up to 1 GB therefore no longer defer it, which was not timed again. In the run of 4.4 GB, the gather ends 12 to 14 s after the merge in both versions, of which two SHA-256 passes explain about half. The rest was not examined.

| One run of 67c0efa8 | Result | Target |
|---|---|---|
| K, `int2`, bfloat16: first round; second | 7.6; 7.9 s, with 35 CPU seconds in the peer | 3 |
| K, `lossless`, bfloat16: first round; second | 8.0; 11.2 s. That disk wrote and synced four models in 15.7 s. | 1.3 times the disk's time: met |
| Catch-up of 4.5 GB at 1 Gbit/s, from the start of the process until it holds the model | 40.6 s, or 1.13 times the link's 36.0 s | 1.1 |

The catch-up had one holder, and both peers shared two cores of the loaded Zen 5. Secure rounds were not measured again.

## What failed, and wrong guesses

- **The first four changes gained nothing on AVX2** while they included the next item: 6.9, 6.5 and 6.8 s against 6.7, 6.8 and 6.8. The gather ended 0.5 s earlier, but the submission 0.8 s later, because the stages now share the GIL from the start. Two sites on Zen 5 had predicted a gain of 15%.
- **Writeback windows of 16 MiB** saved 750 jobs per round. But the difference was then synced 0.2 to 0.7 s after the gather, instead of 0.02 to 0.07 s. They were removed.
- **Pinning and `SCHED_BATCH`** lengthened the time in run queues.
- **NumPy's Hadamard transform on the transpose,** with half as many calls, left an `int2` sample at 23.4 ms of CPU time.

## What stands in the way

1. **The GIL, and the memory that larger batches need.** Batches of 16 MiB take about 1.2 s off K, but the peer then holds 0.43 models against a limit of 0.3. With four threads instead of six it still held 0.42. They stay at 8 MiB; a model of 4.3 GB or more has 16 MiB anyway. What remains is a native function per stage or worker processes, for which [large-models.md](large-models.md#tried-or-considered-and-not-built) has the objections.
2. **The cores.** Without any waiting, the present passes take 3.0 to 3.4 s on AVX2, and bfloat16 has twice as many elements. The target of 3 s needs fewer passes or a faster processor.
3. **The disk,** from the third round on, and in every `lossless` or secure round ([large-secure-rounds.md](large-secure-rounds.md#the-disk-is-the-limit)).

## The cost of the checks

`python -m experiments.check_cost --peers 4`, as a share of the remaining CPU time, in one run each on six Zen 5 cores. The limit is 15%.

| | `lossless` | `int8` | `int2` |
|---|--:|--:|--:|
| 200 MB | 27% | 18% | 34% |
| Of that, the second runs; the NumPy sample | 17; 3 | 9; 3 | 15; 14 |
| 800 MB | | 14.5% | 24% |
| Of that, the second runs; the NumPy sample | | 8; 1 | 15; 4 |

The limit for a commit that the link bounds is 5%, and **it is met**. `close_round --peers 8 --link-mbit 100` with 20 MB ran alternately with and without the checks that the last variant above removes, on the same cores. Each figure is a run's median of five rounds. Secure rounds were not measured.

| Commit, seconds | With the checks | Without |
|---|---|---|
| `lossless` | 2.11, 2.00, 2.11 | 2.07, 2.07, 2.03 |
| `int8` | 0.88, 0.86, 0.88 | 0.85, 0.88, 0.93 |

### The slowdown since 0.3.0

[The interfaces](hand-over.md#whole-rounds-against-030) had become slower at 800 MB. The checks explain it: without them, the round is as fast as that of 68fd13f. These are alternating runs of the PyTorch callback with one `int2` site and float32, on four cores of the loaded Zen 5.

| | Blocked seconds | Peer's CPU seconds |
|---|---|---|
| 68fd13f | 2.9, 3.0, 2.6 | 5.1, 6.2, 4.9 |
| Now | 4.3, 3.5, 3.6 | 9.1, 7.9, 9.3 |
| No second run | 3.9, 3.0, 3.1 | 7.5, 6.4, 6.1 |
| No sample, checksums, distance or self-test either | 3.0, 2.6, 2.9 | 5.7, 6.2, 5.7 |

## A GPU

Three further attempts to obtain one failed, so the code for CUDA has still never run on a GPU.
