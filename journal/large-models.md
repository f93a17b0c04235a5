# Plain rounds of several gigabytes

## The problem

In workload K, four sites on one machine with 32 cores merge a model of 2.15 GB. With release 0.4.0, an `int2` round blocked the training for 14 s with float32 and 23 s with bfloat16. The target was 3 s, with the [checks of a merge](checked-merges.md) on, which compute every encoding and every merge twice.

Two kinds of virtual machine appear below. *Zen 5* has AVX-512, and was shared with other work, so only its CPU times count. *AVX2* is an idle older EPYC with 32 virtual cores, about half as fast per core. All wall times are from the second.

## Roofline

CPU seconds per site and round, each primitive alone on Zen 5.

| Work | float32 | bfloat16 |
|---|--:|--:|
| SHA-256 of the update and of the model, 1.5 to 1.8 s each | 3.3 | 3.3 |
| BLAKE3, 0.5 s per pass: the ring twice, the base, the decoded model, the file, the trainer's copy, and an owner's quarter three times | 3.4 | 3.4 |
| Copies through the ring and the page cache, 0.15 to 0.3 s each, and checksums | 2.3 | 2.3 |
| The encoding, twice | 1.0 | 2.5 |
| An owner's quarter of the merge, twice | 1.0 | 2.5 |
| Decoding | 0.3 | 0.8 |
| **Sum** | **11.3** | **14.8** |

- **Cores.** A site has eight, so the sums take 1.4 and 1.9 s, and twice that on AVX2.
- **The serial path.** One SHA-256 pass and the trainer's adoption take 2.3 s. Two passes in series take 3.8 s, so they must overlap.
- **The GIL.** In a test whose threads alternate 140 µs of native work with a little Python, 2 threads reached 1.9 cores, and 4, 8 and 16 threads all stopped at 65 to 71 µs per call. A contended release costs that much in series, because it wakes an idle virtual core. With an estimated 100,000 releases per round, that is over 6 s. This limit was not in the first estimate, and it turned out to be the lowest.
- **The disk.** A vote on a difference needs the previous model's full file. K's rounds follow each other after 3 s of training, so the disk must write 8.6 GB per round whatever the encoding.

## What each change gained

CPU seconds on Zen 5 for one run over a site's share of a bfloat16 model, and where stated other figures. Every merged model kept its bits.

| Change | Effect by itself |
|---|---|
| Native flags, as an Elias-Fano list instead of DEFLATE; a 16 KiB sample decides whether the lossless delta is computed; native means | Encoding 13.0 to 3.2, sum 3.6 to 1.2, combination 4.1 to 1.4, decoding 4.0 to 2.0. An update shrank from 2.53 to 2.44 bits per element. The lossless combination fell from 3.4 to 1.6. |
| `int2` in NumPy without a Python loop per block | The NumPy sample of an encoding: 1.1 to 0.4 |
| One native call merges a batch, quantizing and flags run while the chunk is cached, and the digest reuses the decoded chunk | Two encodings 7.0 to 5.0, two merges 8.0 to 4.6, decoding with its distance 3.2 to 1.6. The load of the machine differed between the two runs. |
| BLAKE3 for AVX2, in batches | One release of the GIL per batch instead of one per chunk. Not timed alone. |
| Decoding `int2` in 16-bit integers with AVX2 | A sum of four updates 6.4 to 4.0, and decoding 2.1 to 1.5, with AVX-512 disabled |
| Buffers without NumPy, which calls `madvise` for each 4 MiB | It had 12% of the samples that held the GIL. |
| The merge starts before any update is signed | The last gather ends 0.1 to 0.3 s after the last submission. |

## Timelines

Seconds from the start of the submissions to the last site's event, in the second round of `python -m benchmarks.large_model` on AVX2. Each row is one run, and the two versions ran on different machines. The first has the native flags, the early merge and eight threads. The second adds the batch merge, the digests for AVX2, the smaller sample and the buffers.

| Case | Version | Submitted | Reduced | Gathered | Committed | Adopted | Peer's CPU seconds | Peer's memory, models |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `int2`, float32 | First | 10.4 | 13.3 | 14.3 | 14.0 | 15.1 | 28 | 0.28 |
| | Second | 10.3 | 10.4 | 10.4 | 10.5 | 11.4 | 24 | 0.24 |
| `int2`, bfloat16 | First | 13.8 | 21.5 | 22.1 | 22.0 | 23.4 | 51 | 0.35 |
| | Second | 13.0 | 13.3 | 13.3 | 13.4 | 14.3 | 40 | 0.28 |
| `lossless`, bfloat16 | First | 12.5 | 16.7 | 17.9 | 20.3 | 21.2 | 44 | 0.36 |
| | Second | 10.8 | 11.1 | 11.4 | 16.8 | 17.6 | 41 | 0.28 |

In the second version everything keeps up with the submission, whose threads spent two thirds of their samples waiting for the pipeline's lock. Its holder took the GIL back six times per block, and on average four threads were waiting for the GIL. The block's digest and one checksum therefore left the lock, and another checksum left the SHA-256 thread.

Half of the machine's CPU time was idle meanwhile, although about 25 threads were runnable. The guest's scheduler appears to pack waking threads onto busy cores: a peer's threads waited 8 to 14 s per round in run queues.

In `lossless`, the last `fsync` took 0.1 s in the first round and 5.4 s in the second. The probable cause is the kernel's writeback of the scratch files, which add about 0.65 models per site. That was not confirmed.

**The targets of 3 s, and of 1.3 times the disk's time, are not met.** The table predates the shorter lock and the decoder for AVX2.

## Result of those changes

The second `int2` round of K on AVX2. The first two rows alternated.

| Version | Blocked seconds | Peer's memory, models |
|---|---|---|
| 0.4.0, float32, without the checks | 14.2, 12.2, 13.7 | 0.22 |
| All changes above, float32 | 12.0, 11.7, 11.8 | 0.27 |
| The same, bfloat16, one run | 11.2 | 0.30 |
| Jobs and requests of 8 MiB, float32, one run | 8.8 | 0.33 |

On four shared cores, a catch-up of 1.1 GB at 1 Gbit/s took 10.7 s from the start of the process, against the link's 8.8 s. After a kill halfway it fetched 0.51 models, in 10.9 s. 4.5 GB was not measured.

## Larger batches, and fewer digests

A profile of the peer (`perf`, and `py-spy --gil`) corrected the estimate above. Beside the handovers, the interpreter itself held the GIL for 4.5 s per round on Zen 5, or 1.1 ms per chunk. No function had a tenth of that. Each native call evicts the interpreter from the core's caches, so the first chunk of a batch is the expensive one, and larger batches save more than their handovers.

| Change | Effect by itself |
|---|---|
| A batch is 1/256 of a large model, up to 16 MiB. A request covers up to 16 MiB of the model, but on loopback at most 4 MiB of encoded chunks, and is decoded in parts. Chunks that are stored together share an extent, and are copied without the GIL. | Interpreter 4.5 to 3.3 s with two sites. Peer's memory 0.30 to 0.44 models. |
| Six compute threads instead of eight, and a quarter of the scratch memory above 1 GiB | Peer's memory 0.26 and 0.30 with four sites on AVX2, in float32 and bfloat16 |
| glibc's threshold for `mmap` is 32 MiB | It was 8 MiB, so each of the new buffers would have been faulted in again. Not timed. |
| A merge reads its inputs once, and verifies them after both runs | One read and one BLAKE3 pass over the spilled inputs. Not timed alone. |
| bfloat16 sums are rounded to odd in float32, `int2` amplitudes are found in 32-bit keys, and flags are packed with `movemask` | Relative to the unchanged `int2` decoder, with AVX-512 disabled: applying codes 0.88 to 0.53, writing records 2.5 to 2.2 |
| **Local copies are verified by Fletcher-4** (`merge/checksums.py`): the ring's blocks, the gather's read-back and the base of both stages | 0.12 s per pass instead of BLAKE3's 0.46 with AVX-512. It replaces 3.25 of the peer's 5.3 passes and the one in the trainer's filling thread, and adds one. |
| A block's XOR is taken during its copy, and its slot is released outside the pipeline's lock | Three waits under the lock instead of five |
| Deltas are encoded in the batch's work space | A result takes at most a chunk's size instead of twice that. Not timed. |
| Each round gets a new scratch file | The kernel writes an inode 30 s after its first change, so a reused file reached the disk. Not timed alone. |
| The gather writes the full file to an idle disk, two windows at a time | The disk starts one gather earlier. That gains nothing once it is the bound. |
| A resumed download verifies its file in batches on all compute threads | Nothing measurable, because the next row hid it |
| The search for a complete partial file hashes it without its lock | A catch-up of 1.1 GB at 1 Gbit/s that resumes halfway: 8.3 to 6.3 s from the start of the process, in one run each. The link needs 4.5. |

The checksum came from a run with one site on 32 idle AVX2 cores. Its submission still took 4.5 s, and its two passes over the merged file about 3 s each. Both sequential stages contained a BLAKE3 pass, which without AVX-512 is about as slow as the SHA-256 beside it. A checksum is recorded only for bytes that then pass their digest, and a chunk from another peer is always hashed.

`sync_file_range` reports a write error once, so the gather waits for its last window before it returns. Without that wait, a later `fsync` succeeded over dropped pages, which `test_write_error_that_the_gather_takes_from_a_window_loses_no_page` detects.

### Results

K on AVX2, in its second round. The two float32 rows alternated.

| Version | Blocked seconds | Submitted | Gathered | Peer's CPU seconds | Peer's memory, models |
|---|---|--:|--:|--:|--:|
| Before, `int2`, float32 | 9.9, 11.2, 9.4 | 8.2 | 8.7 | 21.7 | 0.26 |
| **All changes, `int2`, float32** | **6.9, 7.2, 6.7** | 4.5 | 6.2 | 19.3 | 0.26 |

The next rows are one run each, from before the checksums, the shorter lock and the deltas' work space. They list every round.

| Case | Blocked seconds | Peer's CPU seconds | Peer's memory, models |
|---|---|--:|--:|
| `int2`, float32 | 7.3, 6.7, 15.1, 6.8, 18.6, 7.4 | 24 | 0.26 |
| `int2`, bfloat16 | 8.8, 9.8, 16.2 | 38 | 0.30 |
| `lossless`, bfloat16 | 10.1, 20.7, 8.8 | 43 | 0.38 |
| `int8`, bfloat16 | 10.9, 21.6 | 55 | 0.40 |

**The target of 3 s is not met,** for three reasons.

- **The disk.** That machine wrote and synced four models in 19.5 s (`--measure-disk`). Its disk takes bursts and then stalls: in the last `int2` and `int8` rounds in bfloat16, the vote followed the gather by 6 and 11 s. With 3 s of training, no round can average below about 15 s there unless it skips full files. `lossless` is within 1.3 times the disk's time.
- **The cores.** A site's peer and trainer use 24 CPU seconds with float32, which is 3 s on its eight cores if nothing waits.
- **The GIL.** Half of the cores are still idle. The gather now ends 1.6 s after the submission, which is nearly a whole SHA-256 pass. The probable cause is the NumPy sample: it releases the GIL hundreds of times, and the hash waits for its chunk. On eight loaded cores a sample took up to 0.95 s for 0.03 CPU seconds. [Starting no job during a sample](../experiments/exclusive-samples.patch) cut that to 0.22 s, but left the round at 6.4 s on those cores. It was not measured on an idle machine, and is not adopted.

A catch-up of 1.1 GB at 1 Gbit/s takes 10.4 to 10.7 s, or 1.18 to 1.22 times the link's time. The download itself takes 1.05 times that, which is the packets' headers, and starting the process takes most of the other 1.2 s. That extrapolates to 1.08 at 4.5 GB, which was not measured.

Three sites ran four `int2` rounds of 2.01 GB in bfloat16 on eight overloaded cores, with `--sites 3 --parameters 1e9 --rounds 4 --wipe-round 2`. One peer was killed and erased after its submission in round 2. It caught up, every round merged all three updates, and every trainer's module had the ledger's hash. A site's disk peaked at 3.9 models, and the first peer's memory at 0.36.

### Tried or considered, and not built

| Option | Reason |
|---|---|
| Chains of differences, so that short rounds skip full files | The base and the new model of four sites are 17 GB of dirty pages. That exceeds the kernel's limit of 12 GB, so it would write the skipped files anyway. A site would also need two more models of disk space, and one corrupt file would lose a whole chain. |
| A native function per stage, with both runs and their comparison | It would hold a second copy of the chunk formats and of the checks, which the fault injection cannot reach. |
| Running each kernel twice inside one native call | It halves the Python of a stage, but a bit that flips between a kernel and the digest would pass. |
| Mapping the base instead of reading it | It saves two copies, but a read error would kill the peer with SIGBUS. |
| Skipping the holes of a partial file with `SEEK_DATA` | Built, on the wrong guess that reading them delayed a resumed download. It gained nothing, and was removed. |
| A maximum per lane for the amplitude of `int8` blocks | Built. It was no faster, and was removed. |
| Choosing the 16-bit delta before computing the codes | It would save a third of an `int8` encoding of bfloat16, but could double the bytes of a sparse update. |

## Overlapping the two SHA-256 passes

The leader predicted a list only once signed updates satisfied the contribution rule, and a signature needs the update's hash.

| Option | Verdict |
|---|---|
| Sign the manifest first, and the hash later | Not built. The encoding must still end before the merge starts, which leaves about 0.7 s of the 1.5 s in series. The hash would lag behind the encoding, so the peer must keep the raw update or read it twice. Each update would need two signatures. |
| The trainer computes the hash | Not built. The peer could not vouch for `update_hash`. |
| Each owner checks the rule on the distances so far | Not built. It sees only its own group. |
| **A site announces the distance of its first 16 MiB** | Chosen. That is a lower bound of the signed distance, so the leader's existing rule takes it in place of a signed one. No header, hash or ledger rule changes. |

The owners still pause at `max_distance_ratio` times the `min_updates`-th largest known distance. What they reveal is therefore a part of a sum that the rule accepts if the updates ended there. The distance of 8 GB is about 22 times that of its first 16 MiB, against a default ratio of 1,000. A wrong pause ends with the seal.

## What failed, and wrong guesses

- **More threads.** With the native flags, the early merge and eight threads, K still took 23 s on AVX2, and a peer used two cores. Each digest released the GIL there, and an owner released it twelve times per chunk and run.
- **The first chunk of a stage** was recomputed in NumPy by every job that started before the first one ended, so eight threads made eight samples. The periodic sample also grew with the model, at up to 150 ms of the GIL per chunk. A large model now has two.
- **Pinning threads, or `SCHED_BATCH`,** changed nothing in the test of the GIL.
- **A hand-written forward rotation for AVX2** gained 4 to 8% of the encoding, and was removed.
- **Cheaper DEFLATE strategies, or zstd,** were not measured. The first still decodes through zlib with one release of the GIL per chunk, and the second is a new dependency.

## Not built

- Worker processes, which would remove the limit of the GIL.
- Hashing the model from the decoded buffers instead of reading the file back. It saves 0.7 CPU seconds, but nothing would then verify the write.
- A cheaper check than the second computation, which costs 1.0 s with float32 and 2.5 s with bfloat16.

## Commands and a whole study

`genesis`, `join`, `export`, `audit` and `verify` already streamed, with progress bars, and a catch-up already resumed from its partial file. Only the export of shards was missing.

Three sites ran five `int2` rounds of 1.41 GB in bfloat16, which was the most that 20 GB of disk held, on four shared Zen 5 cores. One peer was killed during its submission in round 2 and restarted after round 3. Rounds 2 and 3 merged two updates. The peer had round 3's model 14 s after its start, its trainer continued, and rounds 4 and 5 merged all three. Its export had the ledger's hash. The peers' memory peaked at 668 MB.

| Command | Seconds | Anonymous memory, MB |
|---|--:|--:|
| `genesis`; `join` | 2.2; 3.4 | 35 |
| `verify`; `audit` of the shards | 2.5; 2.7 | 36 |
| `export`; as shards | 3.6; 3.7 | 34 |
