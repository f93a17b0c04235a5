# Native batches, threads and counted buffers

## Problem

At 800 MB a peer used 8 to 13 CPU seconds per round, nearly all on one core ([round-session.md](round-session.md)). The targets were 4 (`int8`), 6 (`lossless`) and 7 (secure). **They are not met.** This entry has what each change gained, and where the rest of the time is.

Unless stated, the figures are from 8 virtual machines (AMD EPYC, 4 cores, 1 Gbit/s, 50 ms round trip) with `python -m benchmarks.close_round --parameters 200000000 --hosts ... --rounds 4`. Each row is one run. Their hosts were shared, and the same commit varied by about 0.7 CPU seconds between runs, which hides smaller gains. Those come from `perf` on one machine, which itself adds about 1 s.

## Roofline

CPU seconds per 800 MB of model for one peer of 40. The first column is each primitive alone on an idle machine.

| Stage | Alone | `lossless` | `int8` | In the profile: `lossless`; `int8` |
|---|---|---|---|---|
| SHA-256 of the update and of the model | 0.52 to 0.65 each | 1.1 | 1.1 | 1.2; 1.2 |
| BLAKE3 of the base, the encoded and spilled chunks, and the model twice | 0.15 per 800 MB | 0.8 | 0.55 | 1.0; 0.7 |
| Encode, sum, combine and decode | | 0.85 | 0.25 | 1.4; 0.4 |
| Reads and writes of cached pages | 0.05; 0.15 per 800 MB | 0.55 | 0.45 | 1.1; 0.9 |
| Pages of the new files | 0.15 reused, 2.3 to 3.4 cold | 0.15 | 0.2 | 1.0; 1.45 |
| TLS, sockets and interrupts, at 0.75 per GB and end | | 1.6 | 0.6 | 2.3; 1.1 |
| **Sum** | | **5.05** | **3.15** | **8.0; 5.75** |
| The interpreter | | | | 2.7; 1.5 |
| Thread wake-ups | | | | 1.05; 0.8 |
| Allocation, copies and timer interrupts | | | | 1.8; 1.0 |

The profile is that of 815513a. Under load the same primitives take 1.1 to 2 times as long, probably because the threads, the network's tunnel and other tenants share caches and cores. So on these machines the bytes alone cost more than the targets: 7.2 and 4.5 s with reused pages. The interpreter's time is diffuse. No function has more than 12% of the samples that hold the GIL, and TLS records together have 30%.

## Result

Steady rounds. The first row had no shared memory and no vote on a difference, so the difference is not that of this entry alone.

| | Commit: `lossless` | `int8` | Secure | CPU s: `lossless` | `int8` | Secure | Memory, GB |
|---|---|---|---|---|---|---|---|
| 357d2a6 | 10.0, 11.1 | 6.1, 6.2 | 11.3, 12.1 | 13.3, 13.4 | 9.1, 9.9 | 14.9, 15.0 | 0.45; 0.46; 1.14 |
| a257383 with 4fba04a | 9.5 to 9.7 | 4.9 to 5.0 | 9.5 to 10.2 | 11.2 to 12.0 | 7.2 to 7.5 | 11.6 to 12.3 | 0.46; 0.46; 0.90 to 1.08 |

An owner among 8 sites combines five times as many chunks as one among 40, and a secure site has 7 pair masks instead of 39. Models above 800 MB were not run.

## What each change gained

| Change | Effect by itself | Verdict |
|---|---|---|
| Three compute threads instead of the event loop | `int8` 9.1 to 9.9 s, against 8.0 on other machines before. Wake-ups were 13% of the time | Kept with the batches: a submission needs several cores |
| One native call per batch for reads, digests and writes | Wake-ups 1.45 to 0.8 s (`int8`) and 1.4 to 1.05 (`lossless`). Digests rose by 0.1 and 0.25 s, because a batch of 4 MiB leaves the cache between its stages, and the model is always read back | Kept |
| Hash each chunk directly after its read, in that call; send replies without joining their chunks | Together `int8` 7.7 to 8.2 became 7.3 to 7.4 s; `lossless` within the noise | Kept |
| Drop the cached pages of the model before the base while the next file is faulted in | 2.6 to 3.4 s became 0.11 to 0.26 s in a microbenchmark, and 0.11 to 0.25 s in the peer | Kept, see below |
| AES-256 with VAES, added to the payload in one call for all masks | 39 masks of 400 MB: 2.1 s became 0.9 s, in a microbenchmark | Kept |
| Store a chunk's masked codes in the space of its pair masks | Secure: 1.14 GB became 0.89 GB from the third round on, and no code is computed twice | Kept |
| Batches of up to 1 MiB stay on the event loop | With every reply in a thread, workload C had taken 1.2 instead of 0.75 CPU s. C was not measured again for this change | Kept |
| The vector kernels, against the libraries, in otherwise equal code | `int8` 7.9 to 8.8 became 7.6 to 8.1 s, which is within the noise | Our own BLAKE3 (`csrc/digest.c` in a85e502) was removed, because it duplicated a library for no measurable gain in CPU time. It later returned for its gain in wall time ([critical-path.md](critical-path.md)). The figures of this entry include it. The AES kernel stays. |
| The SHA-256 takes up to three batches per job when it is behind | `int8`: the hash ended 0.19 to 0.55 s after the last chunk, and then 0.02 to 0.14 s. The commit fell from 5.4 to 5.5 s to 4.9 to 5.0. In `lossless` it ends after 0.01 to 0.03 s | Kept |
| Requests of up to 8 MiB instead of 2 | `int8` 7.3, 7.4 against 7.4, 7.3 s | Dropped |

## Pages

A page that the guest has freed for a few seconds is taken back by the hypervisor, and its next use costs 15 times as much.

| Way to get 800 MB of page cache | CPU s | The later write |
|---|---|---|
| Read the reserved file | 2.3 to 3.4 | 0.14 to 0.21 |
| `POSIX_FADV_WILLNEED` | 2.6 to 3.4 | 0.20 to 0.44 |
| `MADV_POPULATE_READ` with huge pages | 2.3 to 3.2 | 0.14 to 0.22 |
| Write it without preparation | 2.1 to 3.7 | |
| Read it directly after another file was deleted | 0.06 to 0.13 | 0.09 to 0.12 |
| Read it while `POSIX_FADV_DONTNEED` drops another file's pages (chosen) | 0.16 to 0.26 | 0.08 to 0.14 |

The benchmark retains one model, so its pruning already freed pages at the right moment in most rounds, and it shows little of this gain. A study that retains more models frees no pages, and should gain the 3 s in every round; that was not run. Overwriting an old file would be no cheaper, and is not allowed while it is retained. The price: a peer that is one round behind gets its lossless delta from the others' disks instead of their caches. The first two rounds still use cold pages.

## Buffers

A scratch chunk is a NumPy view whose finalizer returns its extent, so CPython's reference count is the buffer's. That deleted `check_usable`, which every reader had to call after its last read, and allowed replies to be sent from the scratch. It also closed a race: a write of an ended round could land in the next round's file extent, where only the digest caught it. The simulator runs with the collector off, so finalizers run in a deterministic order. Kernel outputs stay with `malloc`, which already reuses them (`api/process_tuning.py`), so the codecs needed no output argument.

## Wrong guesses

- **The GIL was the main cost.** Removing half of the wake-ups gained about 0.6 s of 8, and lost a third of that to the cache. In wall time on slow machines it was the main cost ([critical-path.md](critical-path.md)).
- **The hash was late because one source lagged.** It stood at 44 to 79% when the last chunk arrived, but the cause was two waits for the busy event loop per 4 MiB.
- **`mmap` would save the reads of the base.** Reading cached pages costs 0.04 to 0.07 s per 800 MB, and a mapping turns a bad sector into SIGBUS.
- **A faster BLAKE3 was possible.** Our own was only as fast as the library (0.15 s per 800 MB), although it hashed many chunks per release of the GIL.

## Workload D

40 peers and 20 MB on one idle machine with 32 cores, `close_round --rounds 5`. Three alternating runs, each cell the range of their medians. c56d586 uses its own client.

| | Last adoption: c56d586 | 6602fa9 | Target | CPU s per peer: c56d586 | 6602fa9 |
|---|---|---|---|---|---|
| `lossless` | 0.88 to 1.01 | 0.85 to 0.97 | 0.6 | 0.48 to 0.51 | 0.45 to 0.46 |
| `int8` | 0.83 to 0.90 | 0.59 to 0.61 | 0.5 | 0.41 to 0.44 | 0.38 to 0.40 |
| Secure | 1.25 to 1.39 | 0.97 to 1.09 | 0.8 | 0.75 to 0.79 | 0.65 to 0.71 |

Most of the gain is the vote on a difference. In `lossless` the 40 peers sync 800 MB to one disk, which takes 0.13 to 0.23 s after the gather. The last peers then commit 0.12 to 0.15 s after the median, probably because their fsync waits behind the others' pruning and reservations. The cores are the other limit: 40 peers at 0.45 s are 0.56 s on 32 cores, though a part of that is spent between rounds.

## Not tried

- One native call that reads, decodes, hashes and writes each chunk in turn. It would keep the chunk in the cache and save an estimated 0.4 s, but every codec would have to describe its work instead of doing it.
- TLS records outside the interpreter. Python's `ssl` returns one record of 16 KiB per call, and these kernels have no TLS offload.
- Delaying the pruning after a commit, for workload D.
