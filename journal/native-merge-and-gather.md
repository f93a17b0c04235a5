# One native call per batch of the merge and the gather

## The problem

In workload K, half of the cores were idle while threads waited for the GIL ([large-round-limits.md](large-round-limits.md)). This entry covers the owner's merge and the gather of plain studies. The submission got its own native call at the same time, and the figures of whole rounds include it.

*AVX2* is an idle EPYC with 32 virtual cores and no AVX-512. *Zen 5* is six cores of a shared machine, on which two sites are bound by the cores, so it shows CPU time but little of the waiting.

## Where the time went

383bd448 on Zen 5, with two sites, 1.07 GB of float32 and `int2`. A peer used 7.3 CPU seconds per round.

| Share of the peer's CPU time (`perf`) | | Seconds with the GIL per round (`py-spy`) | |
|---|--:|---|--:|
| Kernel: copies, new pages and wake-ups | 26% | Submission | 0.51 |
| Codecs | 24% | Event loop | 0.40 |
| SHA-256, twice | 17% | Merge | 0.37 |
| Interpreter and NumPy | 18% | Decoding of the gather | 0.14 |
| BLAKE3 and checksums | 10% | Read-back and SHA-256 | 0.04 |

The self-test was 0.31 s of the first and third rows. A batch of the merge released the GIL about 35 times, mostly in that test, and a reply of the gather six times.

## The design

| Call | Its work, with one release of the GIL | What Python still does |
|---|---|---|
| `decode_chunks` | For each chunk: read the base, decode, measure the distance, take the checksum and the digest, and write the chunk if the digest is the expected one | Compares the digests again, and keeps the encoded chunks |
| `decode_into` | Reads the base and decodes a batch of a difference file | Verifies the result, as for a full file |
| `merge_batches` | The first run, the self-test, the second run, the digests of the decoded and the encoded results, the inputs' digests and the base's checksums | Every comparison, the NumPy sample and the repetitions |

[An earlier objection](large-models.md#tried-or-considered-and-not-built) was a second copy of the formats and of the checks. The checks stay in `StageCheck`, and `harness/compute_faults.py` changes the calls' arguments and results. The formats are in `csrc/chunks.c` once, and `merge_batches` replaces the kernels `merge_codes` and `merge_deltas` with their generators. A call returns no result for a chunk that is malformed or needs the NumPy rules, and the codec then raises the error or computes it.

- Each run of a merge gets its own arguments, so the comparison still covers the weights.
- The self-test's answers are cached only if they equal the known ones. A test that a wrong kernel built would otherwise pass with that kernel.
- The simulator's files have no descriptors, so it gathers with the codecs. `tests/merge/test_batch_decoder.py` compares both ways on real files.
- A study with several groups, the median, and batches with integer or mixed exact parts keep the separate operations.

`python -m checker.campaign --faults 200` on bce746f4 ran 206 rounds on real peers, and every model was right. 176 faults were named in their round, and 23 of the others were flips in a decoding, which name nobody.

## What each change gained

On Zen 5, with `benchmarks.large_model --dtype float32 --parameters 2e8 --sites 2` in `/dev/shm` unless stated. The versions alternated, and a cell lists each run.

| Change | Figure | Before | After |
|---|---|---|---|
| `decode_chunks` | Median blocked seconds | 2.45, 2.59 | 2.25, 2.35 |
| | Peer's CPU seconds | 5.5, 6.1 | 4.9, 5.5 |
| | CPU seconds per 1.07 GB on one thread, `int2` | 0.48, 0.52, 0.50 | 0.50, 0.41, 0.45 |
| | The same with `int8`: no gain | 0.43, 0.40, 0.39 | 0.48, 0.38, 0.38 |
| `merge_batches`; the third pair is worse | Median blocked seconds | 2.32, 2.25, 2.18 | 1.98, 2.13, 2.59 |
| | Peer's CPU seconds | 5.4, 5.3, 5.3 | 4.8, 5.0, 5.8 |
| `decode_into`, with all other changes since b5a1080e | Blocked seconds if the model is read from its difference | 3.36, 3.16, 3.04 | 2.67, 2.99, 2.63 |
| A peer without links requests batches | One site, 1.08 GB of `int8`: from the merge's end to the gather's | 1.26 | 0.64 |

A profile of `decode_chunks` has 30% in BLAKE3, 25% in the codec, 22% in the page cache, 12% in the checksum and the distance, and 1% in the interpreter. So the gather is at the limit of its passes.

### The gather that ended 12 to 14 s after the merge

That run of 4.4 GB had one site. The scheduler sized a request by the route to its source, and a peer has a route to itself only through a neighbor. The only member therefore fell back to the size for an unmeasured link, and gathered one chunk per request: 764 requests for 400 MB, against 192 with two sites. `test_only_member_gathers_its_own_chunks_in_batches` fails without the change. With 1.08 GB the requests were half of that interval, and the rest is the second SHA-256 pass of an only member. 4.4 GB was not run again.

## Results

### K

383bd448 and 8df94cb8 alternated three times on AVX2, with `benchmarks.large_model --dtype float32 --parameters 5.4e8 --rounds 2`. The first run of 383bd448 did not end within 75 s. Every round merged all four updates. The phases are the last site's in the second round.

| Seconds | 383bd448 | 8df94cb8 | Limit |
|---|---|---|---|
| Submitted | 7.1, 6.7 | 3.5, 3.8, 3.3 | 1.5, for one SHA-256 |
| Reduced | 7.2, 6.8 | 3.6, 3.8, 3.3 | |
| Gathered | 7.3, 7.0 | 3.7, 4.0, 3.5 | 3.1, for the CPU time on eight cores |
| Difference stored | 7.4, 7.0 | **9.9, 8.7, 11.8** | The disk |
| From the commit to the adoption | 0.6, 0.6 | 0.6, 0.4, 0.6 | |
| Blocked, second round | 8.0, 7.6 | **10.6, 9.7, 12.7** | |
| Blocked, first round | 8.0, 7.9 | 5.4, 5.7, 4.8 | |
| Blocked, both rounds | 16.0, 15.6 | 15.9, 15.3, 17.6 | |
| Peer's CPU seconds; in run queues | 20.3; 10.7 | 19.4; 4.9 | |

**The gather ends in half of the time, but the two rounds together are no shorter.** The wait has moved to the storing of the difference, which needs the full file of the previous model on the disk. The four files have 8.6 GB, for which such a disk [took 19.5 s](large-models.md#results), and the benchmark trains for 3 s. The disk was not traced in these runs. A training that outlasts the writeback should block for the gather and the adoption, which add up to 4.0 to 4.4 s. That was not run.

### C

383bd448 and bce746f4 alternated three times on AVX2, with `close_round --compression int2 --link-mbit 100 --rounds 4`. A cell has each run's median without its first round. Inclusion was 100%. The host withheld CPU time during the first run of 383bd448 and during both third runs.

| | 383bd448 | bce746f4 | bce746f4 with requests of at least 48 KiB |
|---|---|---|---|
| Last adoption; target 0.6 s | 1.93, 1.26, 1.20 | 0.86, 0.86, 1.05 | 0.82, 0.79, 0.81 |
| Its worst round | 1.94 | 1.38 | 0.84 |
| Peer's CPU seconds | 0.94, 0.78, 0.77 | 0.57, 0.59, 0.64 | 0.50, 0.49, 0.50 |

The larger minimum in `compute_request_bytes` gains about 0.06 s. It is not adopted, because it was not run on slow links, which the present 16 KiB are for.

### A

A was not measured. Each run above was followed by one with 8 sites and 800 MB on the same machine, and the time limit of 70 s for the whole run ended all six before they had printed a result.

## What failed, and wrong guesses

- **One call that reads the model back, sums it and hashes it** was built. It took 0.70 CPU seconds per 1.07 GB instead of 0.73 to 0.76, but all of them in series, where the SHA-256 alone takes 0.62. The rounds took 2.45 and 2.29 s against 2.25 and 2.35, so it was removed.
- **Keeping a chunk in the cache** was expected to save a third of the gather's CPU time. It saves a tenth at most, because the passes are bound by their arithmetic.
- **The late gather of 4.4 GB** was first blamed on reading the model from its difference, and then on unprepared pages of `/dev/shm`. A single site in `/dev/shm` does not use the first, and writing 2 GB there took 0.3 s.

## What stands in the way

| Target | Obstacle |
|---|---|
| K: 3 s | The disk, as above. Without it, a site's peer and trainer need 24 to 25 CPU seconds on AVX2, which is 3.1 s on its eight cores. Worker processes were not built, because the gather is within 1.3 times that limit and they remove no pass. |
| C: 0.6 s | The number of messages. A peer's round takes 0.57 CPU seconds on AVX2, which is 0.7 s for 40 peers on 32 cores. In 383bd448 on Zen 5, half of it was the interpreter, and 13% the codecs, digests and SHA-256. The event loop has over half of it, in about 190 requests in each direction and the peer's steps. |
| A: 1.8 and 3.8 s | Not measured. With two sites, a peer needs about 5 CPU seconds for 800 MB on Zen 5, and a site has four cores. |
