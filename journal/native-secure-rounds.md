# Native batches and disk writes in a secure round

## Problem

Workload K with secure aggregation blocked the training for 29 s, against a target of 8. The targets of A and C were missed too. [large-secure-rounds.md](large-secure-rounds.md) has the earlier attempts.

*Zen 3* is an idle machine with 32 virtual cores, AVX2 and VAES. Its disk takes about 12 GB at 1.8 GB/s, and then 0.5 GB/s. The kernel starts its writeback at 13.4 GB of dirty pages. *Zen 5* is five cores of a shared machine. **Each K figure on Zen 3 is a single run, 0.5.0 did not run K beside it, and A was not run.**

## Where the time went

A peer's CPU time at 383bd448, on Zen 5 with 440 MB of bfloat16, three sites and the limits of a large model scaled down:

| | Share |
|---|--:|
| The kernel: page cache, sockets and scheduling | 29% |
| Encoding, decoding, deltas and distances | 29% |
| The interpreter, NumPy and libc | 19% |
| BLAKE3, masks and checksums | 11% |
| SHA-256 and TLS | 10% |

No function had more than 9%. But a batch of 8 MiB released the GIL about 70 times in the submission and 200 times in the owner's decoding, by count. The self-test's tiny jobs, one `zlib.crc32` per run and three kernels per merged chunk were most of these.

## Changes

Kernel times are for 8 MiB of bfloat16 on Zen 5, the best of 15 calls. Payloads, deltas and merged chunks kept their bytes.

| Change | Gain by itself |
|---|---|
| One call decodes a batch from its unmasked sums to its merged codes, with 32-bit sums (`ring_decoding.c`) | 3 releases instead of about 50 per run. The kernels fell from 6.6 to 6.3 ms. |
| Jobs of a few KiB keep the GIL, and the self-test keeps its codec | About 35 releases fewer per submitted batch, and 70 per merged one |
| One call computes the sketch's CRCs, with carry-less multiplication | 1.4 to 0.6 ms, and 1 release instead of 16 |
| 16-bit deltas are encoded in 16-bit lanes, and written eight fields at once | 6.7 to 4.3 ms, for the staged update and twice for a merged chunk |
| Masks use VAES without AVX-512 | Four masks: 5.8 to 3.6 ms |
| The encoding's call hashes the runs and sums the lanes | 5 releases fewer of about 20. It followed the runs on Zen 3, whose profile charges the checksums 3.0 thread seconds for 0.3 CPU seconds. |
| A 16-bit model of at least 64 MiB is voted on as its `int8` difference | With the next row, the VAES masks and the gather's native call, K's later rounds fell from 26 and 32 s to 25 and 24, and its first from 29 to 23. |
| A site frees its own masked chunks once it has added them | The masked file's peak fell from 0.52 to 0.59 model sizes to 0.49 on Zen 5, where a backlog fills it. It saves at most 0.25. |
| Payload sizes and released shares are computed once, and the inputs are searched only after a change | About 6% of a peer's profiled time on C. Not timed alone. |

The [second run of the masks](bug-flipped-mask-loses-a-secure-round.md) costs 3% of a peer's CPU time on K, and is included below.

**Costs.** The vote on a difference keeps the base model until the full file is written, so the disk's peak rose from 5.6 to 6.4 model sizes in rounds that follow each other at once, and to 5.8 with a pause. A synced difference frees its unused capacity. After a change of the list, a site encodes its own share of a large update again.

## Result

| Blocked seconds of K on Zen 3 | First round | Later rounds |
|---|--:|--:|
| 0b10ace2, on an earlier machine of this kind | 34 | 29 |
| The first four changes, and the vote on the full file | 29.1 | 26.4, 32.2 |
| All but the sixth change | 23.3 | 24.5, 23.6 |
| The same with 20 s of training, under a profiler | 18.7 | 16.6 |
| Target | 10 | 8 |

The sites are equal, so this table has the last one only.

| Seconds into the last round | Vote on the full file | On the difference | With 20 s of training | Meanwhile |
|---|--:|--:|--:|---|
| Submitted | 8.7 | 9.2 | 9.2 | 18 of 32 cores compute |
| The sums are synced | 20.4 | 15.6 | 10.4 | The disk writes 0.5 GB/s |
| Gathered | 24.7 | 19.4 | 14.2 | 14 to 24 cores compute |
| Stored | 30.4 | 22.9 | 15.9 | The disk |
| A peer's CPU seconds | 60 | 64 | 57 | |

The scaled workload ran alternately on the busy Zen 5, with four sites, where the five cores bound it. It has all changes, and those of the plain rounds.

| | First round | Later rounds | Peer's CPU seconds |
|---|---|---|---|
| 383bd448 | 7.5; 10.3; 9.8 | 8.2, 8.0; 8.5, 9.1; 7.4, 6.6 | 9.3; 9.8; 8.3 |
| Now | 9.0; 9.2; 7.8 | 6.4, 7.4; 6.6, 7.8; 6.8, 6.9 | 8.7; 9.0; 7.9 |

C ran on Zen 3, alternately with 383bd448, and without the sixth change. A cell has each run's median of four rounds, and in parentheses its worst. Inclusion was 100%.

| | Last adoption | CPU seconds per peer |
|---|---|---|
| 383bd448 | 2.38 (3.33), 2.39 (4.18), 2.32 (3.97) | 1.47, 1.47, 1.47 |
| Now, with the plain rounds' native calls | 2.47 (3.00), 2.28 (3.57), 2.23 (2.25) | 1.32, 1.42, 1.35 |

**C's adoption has no clear gain, and all three targets are missed.**

## What stands in the way

1. **K's disk.** Four sites must write 4.3 GB of sums, 2.8 GB of differences and 8.6 GB of models in each round. At this disk's mean of about 0.65 GB/s that takes 24 s, of which only the training is free. The temporary chunks are about 14 GB more, just above the kernel's limit, and the excess is written too. An owner's inputs must stay until the decision, or one failed site would make all others upload again.
2. **K's cores.** 57 CPU seconds in the peer and 6 in the trainer take 7.9 s on a site's eight cores. The submission and the gather cannot overlap, because nothing is unmasked before the decision. BLAKE3 is 13% of the peer's time, the encoding 12% with its noise, and the masks 6%.
3. **The GIL** was still held for 6.8 s of a round, and taking it back took about 4 ms in the submission. About 15 releases per batch remain.
4. **C's interpreter.** 40 peers at 1.35 CPU seconds need 1.7 s of 32 cores, and the links 1.34 s. Python is 47% of that time, over about 260 requests and 65 steps per peer. The submission is less than a quarter of it.
5. **A's links** need 5.45 s, which leaves the target 0.05 s ([secure-round-speed.md](secure-round-speed.md#roofline)).

## Considered and not built

| Option | Reason |
|---|---|
| Both runs and the self-test in one call, as in a plain round | It saves one more release, and the self-test would no longer cover the NumPy code of the vectors. |
| Reuse the first run's dither in the second | It saves 2% of the CPU time, but a flipped bit could then put two payloads under one mask. |
| Fuse the passes of the rotation | The Hadamard transform is less than a fifth of the encoding's kernel. |
| A cheaper code for the staged update | Its bytes are dirty pages, which cost more than the CPU time. |

**A wrong guess** was that the releases alone explained the idle cores of K's submission. With 20 instead of 70 it still took 9 s, against 10 before.
