# One native call per batch of a submission

## The problem

A block of an update released the GIL 14 times, and more in its self-test, and half of the cores idled in a large round ([large-round-limits.md](large-round-limits.md)). In small rounds, `int2` had become up to 47% slower since 0.4.0.

Unless stated, the figures are from six Zen 5 cores of a machine that other work loaded heavily. The same code varied by up to 20% between runs.

## Where the time goes

The submit stage alone, for 1.1 GB of float32 with `int2`, from `perf` after the native call was added. It has one site, so there are no percentiles, and it neither sends nor uses the disk.

| Work | Share of 2.5 CPU seconds | Bound |
|---|--:|---|
| SHA-256 | 28% | Serial: 0.7 s is the stage's limit |
| Two encodings with their digests and checksums | 38% | Arithmetic |
| The kernel: reading the base, the scratch file, wake-ups | 13% | Memory |
| The interpreter | 10% | The GIL |
| The copy from the ring, and the other checksums | 8% | Memory |
| The NumPy sample | 2% | |

One peer of 40 with 20 MB and `int2`, in CPU milliseconds per round, from timers around each function. The merge and the gather were not yet native calls.

| Work | Of 376 |
|---|--:|
| The event loop; of that, the peer's steps | 163; 65 |
| The submission; of that, the native calls, the SHA-256, the NumPy sample | 69; 19, 13, 11 |
| The merge; of that, the NumPy sample, the two runs, the self-test | 39; 25, 10, 2 |
| Decoding and hashing the model | 46 |
| Files, the vote and the rest | 59 |

## The design

`encode_batches` (`csrc/encoding.c`) runs a list of batches with one release of the GIL. A submission passes its batch, the self-test's three updates, and its batch again. The call returns the first run's bytes, each run's digests and distances, and the checksums of the update's and the base's chunks after their last read. Each chunk's plan is computed once per study.

[The earlier objections](large-models.md#tried-or-considered-and-not-built) were these:

| Objection | Answer |
|---|---|
| A second copy of the checks, which the fault injection cannot reach | C computes no verdict. `StageCheck` compares the results, and the injection changes the call's arguments or results. `tests/peer/test_native_submission.py` failed for each of six checks when that one was removed. |
| A bit that flips between a kernel and the digest passes | Each run hashes its own output. |
| A second copy of the chunk format | That remains, in about 60 lines. The NumPy sample compares it with the codec's in every round, and the self-test has the same known answers for both. |

Every attempt uses the native call. A retry through the codec would have passed with a broken `encode_batches`, and kept that function's earlier batches. A chunk with float64, booleans or index tensors, and a batch with an invalid value, take the codec, which has those checks and error messages.

The copy from the ring now sums each chunk, and derives the block's checksum from those sums. That saves one pass, and one release of the GIL under the pipeline's lock.

## What each change gained

`python -m experiments.submission_time ENCODING DTYPE MEGABYTES GIL_MILLISECONDS` times the stage alone, beside a thread that holds the GIL for that long at a time. 383bd448 and the new code alternated, and each figure is one run's median.

| Update | GIL held, ms | Seconds: before | After | Peer's CPU seconds: before | After |
|---|--:|---|---|---|---|
| 1.1 GB, float32, `int2` | 0 | 0.80, 0.91, 0.68 | 0.68, 0.73, 0.65 | 2.6 to 3.1 | 2.2 to 2.6 |
| The same | 2 | 2.55, 2.42, 2.56 | 1.48, 1.51, 1.47 | 4.3 to 4.7 | 3.3 to 3.4 |
| 200 MB, bfloat16, `int8` | 0.3 | 0.33, 0.38, 0.37 | 0.23, 0.21, 0.23 | 1.0 to 1.2 | 0.7 to 0.8 |

The updates came through shared memory. An HTTP body takes the same native call, and was not timed.

| Change | Effect by itself |
|---|---|
| The native call and the checksums of the copy | Nearly all of that table |
| The codes are computed before the flags, so their arithmetic hides the memory's latency | The flags fell from 20 to 10% of the AVX2 kernels' samples. Both runs of float32: 0.67 to 0.58 s per GB with AVX-512, and within the noise with AVX2. |
| One call verifies all hashed blocks | Within the noise |
| NumPy decodes whole `int2` blocks as columns of 16-bit integers | An owner's sample of 40 updates: 16 to 6 ms for a chunk of 64 KiB, and 100 to 35 ms for one of 512 KiB |
| It decodes up to 16 updates per operation | The larger sample beside a thread that holds the GIL for 0.3 ms at a time: 0.72 s at first, 0.37 s with the previous row, and 0.17 s |

An owner of workload A has at least two such samples in series with its round. They are probably a main reason why `int2` was no faster than `int8` there, but A was not run with 40 sites again.

Whole rounds also include the native merge and gather. With 40 peers, 20 MB and `int2` on the six cores, in three alternating runs of two steady rounds:

| | 383bd448 | After |
|---|---|---|
| Last adoption, s | 2.88, 3.24; 2.83, 2.67; 3.46, 3.55 | 2.17, 2.58; 2.61, 2.46; 2.55, 2.55 |
| CPU seconds per peer | 0.38 to 0.48 | 0.30 to 0.35 |

K was scaled down to two sites with 1.07 GB of float32 and `int2`, in `/dev/shm`. The cores bound it, because each site has three instead of eight.

| | 383bd448 | After |
|---|---|---|
| Blocked, s | 3.36, 3.34; 3.74, 3.80; 4.81, 4.81 | 2.85, 3.05; 3.35, 3.91; 2.92, 2.87 |
| Peer's CPU seconds | 7.7, 8.5, 10.4 | 7.2, 9.6, 6.7 |
| Peer's memory, models | 0.32 to 0.34 | 0.31 to 0.34 |

Every round merged all updates. **These runs do not show that a target of K, A or C is met:** no idle machine was free for their full sizes.

With four peers, 200 MB and `int2`, `experiments.check_cost` now gives 24% instead of 34%, in one run each. It counts only half of the checksums and self-tests inside the native calls, and not the gather's distance, so the true share is somewhat higher. The limit of 15% is still missed.

## The deferred sample stays

Two sites with 1.07 GB and `int2` alternated with and without it. The time from the last submission to the last gather was shorter with it in all six pairs.

| Seconds | Deferred | Not deferred |
|---|---|---|
| Submission to gather, before the native merge | 0.32, 0.36, 0.34 | 0.46, 0.53, 0.41 |
| The same with the native merge | 0.18, 0.16, 0.17 | 0.33, 0.32, 0.29 |
| Blocked, with the native merge | 2.86, 2.87; 2.91, 2.75; 2.85, 2.60 | 3.12, 3.11; 3.06, 3.11; 2.80, 2.66 |

## Tried or considered, and not built

| Option | Result |
|---|---|
| Worker processes | Not built. The rows without a competing thread are their upper bound, because the stage then has an interpreter to itself. The native call reaches that time beside a thread that holds the GIL for 0.3 ms (0.74 s, in one run). In a round of two sites the GIL is now held for about a third of the time, and the threads wait for cores. A process would add 56 MB and a copy of each result. |
| A thread that only copies blocks from the ring | Prototyped. Beside holds of 2 ms it took 1.70 instead of 2.14 s, and beside holds of 0.3 ms it gained nothing. It needs two more blocks of memory. |
| Blocks of twice the size | Within the noise in both cases, so the number of batches no longer bounds the stage. |
| Reading the base inside the call | It would save one release and an estimated 3% of the stage's CPU time. A base in a difference file and the simulator's disk would need the present path too. |
| A fused `int2` kernel for AVX2 | Its profile is flat: no line has more than 4%. The estimate was 3% of a round's CPU time. |
| Matrix products for the NumPy transform | 66 µs for four stages of 512 blocks, against 27 to 80 µs in 16-bit integers |

## Wrong guesses

- **The old stage would be slow by itself.** Alone on six cores it was within 1.5 times the SHA-256's time. It lost only beside other threads.
- **The first benchmark** ended each update with a NaN in a full block, which NumPy then repeated. That added about 0.6 s to both versions beside holds of 2 ms, and the prototype of the copying thread and the larger blocks were timed with it.
- **The self-test would be the fixed cost of a small round.** It takes 0.2 to 0.9 ms per batch. The NumPy sample took ten times as much per round.

## What stands in the way

- **The cores, in large rounds.** Both encodings of `int2` take 1.0 s per GB of float32 with AVX2 on Zen 5, and 2.2 s per GB of bfloat16. The SHA-256 takes 0.65 s. The submission alone thus needs 5 CPU seconds for K's 2.15 GB of float32 with AVX-512, and about twice that on the older processor.
- **The event loop, in small rounds.** It has 43% of a peer's CPU time, and the second runs, the samples and the self-tests together have about 14%. Without any of them, C would probably still miss 0.6 s.
