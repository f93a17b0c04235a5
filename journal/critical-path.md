# The critical path of a round

## Problem

On workload A, `int2` needs the link for 0.9 s but committed after 3.6 s, and the last trainer had the model after 5.6 s. The first `lossless` commit was later than that of c56d586.

All figures are from virtual machines with 4 AMD EPYC cores, 1 Gbit/s and 50 ms, with `python -m benchmarks.close_round --parameters 200000000 --hosts ...`. A tracer in each peer recorded the wall and CPU time of each stage. NumPy reproduced one block in 37, and every download's SHA-256 was checked. Each configuration is one run, and a range covers its rounds after the first. **40 machines were not run.**

## The path

`int2`, in seconds after the submit call. The roofline is for idle cores.

| Stage | Its limit | Roofline | Before, 8 machines | e24796c, 16 machines |
|---|---|---|---|---|
| Copy, hash and encode: fastest; slowest site | SHA-256, 0.53 | 0.53 | 0.65; 1.5 | 0.73; 1.5 |
| Scatter | The link, 0.45, beside the submit | | | |
| First chunk reduced | A predicted list needs two signed updates, and a round trip | 0.6 | 1.03 | about 0.85 |
| The model's SHA-256 starts | The first reply of the slowest owner | 0.7 | 1.6 to 2.0 | 1.25 to 1.8 |
| Last chunk reduced, at the slowest owner | The slowest submit | 0.7 | 2.6 | 2.0 |
| Model hashed: median; slowest site | SHA-256, 0.53, beside the decoding | 1.25 | 2.8; over 3.5 | 2.2; 3.4 |
| Difference synced, proposal, votes | Two round trips | 1.4 | 2.9 | 2.3 |
| Adoption: median; last | Copy and digests, 0.07 on four cores | 1.5 | 3.0; 4.0 | 2.5; 3.7 |

The two SHA-256 passes cannot overlap much. No owner may reveal a sum before enough updates are signed ([groups.md](groups.md)), and a signature needs the update's hash.

## Waiting for the GIL

The same code encoded an update in 0.97 s of thread time and 0.51 CPU seconds on one machine, and in 3.7 and 1.14 s on another. The difference was sleep. A worker released the GIL 26 times per batch, and on a busy host each wake-up of an idle virtual core took about 0.5 ms, which is five times a chunk's digest.

| `int2`, the same 8 machines | Commit | Last adoption | Median submit | CPU s |
|---|---|---|---|---|
| Before b87ef6c | 3.37 to 3.57 | 4.1 to 4.9 | 1.2 to 1.4 | 5.7 to 6.3 |
| One call for a batch's kernels, and a hashing thread without handovers (d9493c3, library digests) | 3.08 to 3.52 | 4.0 to 4.2 | 0.8 to 1.2 | 5.5 to 6.0 |
| That, and one call for a batch's digests (d9493c3) | 2.53 to 2.74 | 3.5 to 3.9 | 0.83 to 0.85 | 5.2 to 5.4 |

Our own BLAKE3 had been removed because it saves no CPU time ([native-batches.md](native-batches.md)). It is back, because the library cannot hash several buffers per release of the GIL. It needs AVX-512, so other processors keep the library and the second row's times.

The codecs are generators that yield their kernel calls (`merge/steps.py`). The logic for one chunk is therefore written once, and chunks with vectors or 16-bit floats are batched too. A batch version of each codec function would have repeated that logic on three levels.

## The first round

A peer prepares its buffers as soon as it has verified the base model. At that moment the leader has not seen that model in its status, and gives it no chunks. So 7 of 8 owners prepared no input buffer. Peers now prepare for the owners that the last entry names.

| First `lossless` round | CPU s to store chunks | Commit: first; second |
|---|---|---|
| Before, 8 machines, two runs | 2.0 to 3.2 | 10.7; 9.8, and 12.6 |
| a6592df, 16 machines, with native connections | 0.28 to 0.60 | 9.3; 8.9 |

## Scheduling on four cores

With native connections the machines are saturated during an `int2` round: the threads of a peer wait 1 to 3 s for a core. The variants below alternated within two runs on 16 machines, with three or four rounds each.

| Variant | Commit | Verdict |
|---|---|---|
| a6592df | 2.38 to 2.52 | |
| Three threads for a submit instead of four | 2.39 to 2.50 | No gain |
| The gather starts during the site's own submit | 2.50 to 2.66 | No gain |
| The encoding runs 12 blocks ahead of the SHA-256 instead of 4 | 2.33 to 2.60 | No gain |
| Niceness 6 for the decoding threads | 2.37 to 2.87 | No gain |
| That, and 32 MiB per job of the model's SHA-256 instead of 12 | 2.29 to 2.45 | About 0.1 s |
| Instead two jobs that never return to the event loop (e24796c, a third run) | 2.27 to 2.49 | Kept for its 30 MB less memory: 0.28 GB. Its gain in time is within the noise. |

e24796c does not change workload D either. In three alternating runs on an idle machine with 32 cores, the last adoption was 0.77 to 0.93 s before and 0.71 to 0.90 s after with `lossless`, and 0.54 to 0.60 s and 0.52 to 0.65 s with `int8`.

One slow machine was an owner in every other round. As an owner it submitted in 1.7 to 1.8 s, and otherwise in 1.1 s, which was within 0.25 s of the median and so made it an owner again. The last adoption was 3.7 to 3.9 s in its rounds as an owner, and 3.2 to 3.4 s in the others. The margin for a return is now 0.05 s. That change was not measured on machines.

## Result

| 16 machines | First commit | Commit | Last adoption | CPU s |
|---|---|---|---|---|
| `lossless`, a6592df | 9.3 | 8.9 | 9.3 | 10.1 |
| `int8`, a6592df | 4.2 | 4.1 to 4.2 | 4.7 to 5.0 | 5.7 to 7.0 |
| `int2`, e24796c | 2.4 | 2.3 to 2.5 | 3.0 to 3.7 | 4.9 to 5.5 |

These include the native connections. The CPU targets of 6, 4 and 4 s are not met, nor is the commit of `int2` in 2.2 s. Of its 5 CPU seconds, SHA-256 takes 1.2, the interpreter 1.0, BLAKE3 0.65, the codec 0.6, and copies to and from the page cache 0.5. Most of the rest is page preparation, wake-ups and the network.

## Not built

| Idea | Why not |
|---|---|
| One call that reads, decodes, hashes and writes each chunk while it is in the cache | On one core, batches of one chunk instead of eight saved about 0.1 s in the gather and 0.05 s in the submit. |
| Hash the model from memory instead of reading it back, which costs 0.3 s | One request to each of 40 owners spans 160 MB of the model, which would have to wait in memory. |
| A CRC instead of BLAKE3 for the base, the read-back and the spills | An estimated 0.2 s, for a second table of digests and a weaker check. |
| Larger steps in the trainer's copy | 800 MB take 0.07 s on four cores with steps of 1, 4 or 16 MiB. |
| Batches in the reduce | An owner among 40 has only 38 chunks. With 8 sites it might save 0.1 s. |
