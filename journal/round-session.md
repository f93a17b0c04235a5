# One session per round, and a merge that starts before the seal

## Problem

In 805bf59, an update's path ended in a field that other objects polled, and three objects controlled one download. At 800 MB a commit took 11.6 s, in three steps that could not overlap: the submission, the scatter and the gather.

## Roofline for one peer and round

40 sites, 800 MB, 1 Gbit/s (118 MB/s of payload), 50 ms.

| Resource | `lossless` | `int8` |
|---|---|---|
| Bytes in each direction | 960 MB | 400 MB |
| Link | 8.1 s | 3.4 s |
| SHA-256 of the request body and of the model, on two threads | 0.65 s each | 0.65 s each |
| Codec kernels | 0.8 CPU-s | 0.3 CPU-s |
| Copies and BLAKE3: 800 MB from the trainer, the base twice, the model once | 1.3 CPU-s | 1.3 CPU-s |
| TLS and TCP at 0.75 CPU-s per GB and end | 1.4 CPU-s | 0.6 CPU-s |
| Disk: 800 MB, written behind | 0.02 s at the end | 0.02 s at the end |

So the link should be the limit, with 4.8 and 3.5 CPU-s spread over four cores.

## Structure

| Question | Options | Choice |
|---|---|---|
| When is an update encoded? | For each request, against any common base, as before; or once, at the submission | Once. Owners store encoded inputs, which halves their memory, and one path serves every encoding. The price: an owner needs the base model before it can reduce. |
| Do owners check chunks against the signed manifest? | Fetch the manifest after the signature; or sign a random update ID | The ID. The link authenticates the site, and each chunk has a digest. That removes a request type and a round trip. |
| Does a gather end with its session? | Cancel it at the commit and start a catch-up; or hand the running download over | Hand it over. Half of the peers are still gathering at the commit, and a restart would lose a window of requests. Not timed. |
| How does an owner get its own merged chunks? | The reducer writes into the download; or the download pulls them from this peer's difference | The download pulls. The reducer then knows nothing of files, and a failed download restarts without a new reduce. It decodes 1/40 of the model twice. |
| Which attempts of a trainer are streamed? | All; or the first of a round | The first. Temporary chunks are append-only, so a trainer that fails in a loop would fill the owners' disks. |

Loopback links still differ in two places, both measured in [scale.md](scale.md): they have no rate, and they get the largest requests. They now use the same codec as other links.

## What was tried

Workload A with `int8`, on virtual machines with 4 cores. Each row is one run with one to three steady rounds. One machine was two to three times slower than the median in every run.

| Change | Machines | Slowest submission | Commit | Last adoption | CPU-s |
|---|---|---|---|---|---|
| Streamed submission, encoded once | 10 | 4.3 to 5.5 | 8.0 to 10.3 | 9.0 to 11.9 | 9.6 |
| The merge starts before the seal; 2 MB reads from the trainer; inputs stored on the event loop | 40 | 6.7, 7.0 | 7.3, 7.6 | 11.1, 11.0 | 9.1 |
| No chunks for a machine whose last submission was slow; one compute thread; a tighter TLS read loop | 40 | 5.5, 4.5, 3.8 | 6.2, 5.9, 5.8 | 8.9, 8.8, 8.2 | 9.0 |

The rows bundle changes, but the phases in the logs separate the two large ones:

- **Merging before the seal** cut the time from the slowest submission's end to the commit from 3.7 to 4.9 s to 0.6 s. It needs merge IDs that hash update IDs instead of signatures. `clipped_mean` cannot do it, because it needs each update's distance.
- **Relieving the slow machine beforehand** cut its submission from 7.0 to 3.8 s. [data-path.md](data-path.md#a-slow-machine) rejected this rule in favor of a move at the seal. That move now comes too late, because the slow machine has done an owner's work by then. A first round has no earlier submission to go by, and takes 8.4 s.

Three settings ran in one run, on ten machines each. The figures are each machine's ratio to its own previous run:

| Setting | User CPU | System CPU | Thread switches | Event loop's CPU | Verdict |
|---|---|---|---|---|---|
| Unchanged, two compute threads | 0.97 | 0.96 | 1.01 | 0.96 | |
| One compute thread | 0.90 | 0.85 | 0.82 | 0.91 | Kept |
| TLS slices of 256 KiB | 1.00 | 0.99 | 0.99 | 0.97 | No gain |
| All chunk work on the event loop | 0.93 | 0.76 | 0.23 | 1.31 | Dropped at first, wrongly: see below |

The larger reads and the inline stores together cut the thread switches from about 49,000 to 35,000 per round. That comparison also went from 10 to 40 machines.

## Wrong guesses

- **Hashing from memory would avoid reading the file back.** One late owner holds up the in-order SHA-256, so 70 to 90% of the chunks leave the buffer first. The read-back costs 0.2 to 0.3 CPU-s, and the buffer was halved.
- **The HTTP body would dominate the event loop.** The loop needs 1.6 s for the gather alone. Of its samples, 38% are in the interpreter, 30% in the kernel and 12% in OpenSSL's cipher, and no Python function has more than 8% of the time that holds the GIL.
- **Four cores would run four threads.** These machines stay 45% idle at the peak while threads wait for a processor: their kernel packs threads that wake often onto two cores. Four threads that only hash do use four cores. The setting belongs to the machines, and was left alone.

## Thread handovers and chunk moves

16 machines with 4 cores, workload A, and B with a spread of 23 s. Each cell is one run: its two steady commits, or B's one. Every 250 ms a sampler recorded each thread's running and waiting time and the link's bytes.

| Change, cumulative | A `int8` | Its CPU-s | A `lossless` | B `int8` |
|---|---|---|---|---|
| Start (c3f9274) | 6.0, 5.7 | 9.0 | | 3.9 |
| Four jobs of a submission are queued; own merged chunks stay in memory (with a profiler on six machines) | 5.9, 6.4 | 9.4 | | |
| Chunks also move before the seal, from any upload that ends late; four reads of a download are queued | 5.7, 7.0 | 10.0 | 11.3, 11.5 | 4.8 |
| Chunks move only from an upload that has hardly begun while most others have ended; owners merge in index order | 6.1, 6.1 | 9.6 | 9.6, 9.7 | 3.4 |
| Chunk work always on the event loop | 5.3, 5.3 | 7.9 | 9.7, 9.6 | 3.4 |
| Instead only while it blocks for less than half of the time (kept) | 5.4, 5.7 | 8.2 | | |
| TLS slices of 256 KiB and requests of 4 MiB (within the noise, dropped) | 5.4, 5.3 | 8.0 | | |

- **The event loop was not the limit; the GIL was.** The loop ran for 57 to 65% of the time and the compute thread for about 40%, and the loop slept 3,000 to 4,000 times per second. The earlier experiment had compared the loop's CPU time and not the commit. Secure rounds gain too: 10.0 s against 11.9 s. Workload D on six cores did not change (2.1 s in both).
- **A slow disk must not stop the heartbeats**, so the work returns to the thread when its wall time exceeds its CPU time by much. That also happens when the hypervisor withholds the processor, which probably explains the 0.3 s that this rule costs.
- **In B the last site sent 370 MB instead of 200.** The merge starts with its submission, but its chunks moved only at the seal, so its uplink also carried merged chunks.
- **More moves made everything slower.** Peers sent up to 1.5 model sizes in `lossless`, and 1.7 (14 to 16 s) when slow machines also kept their chunks at first. The move of slow machines at the seal was deleted.
- **Inherited chunks were merged last**, but a gather asks each owner for its lowest chunks first, with two requests at a time. After a move the gather therefore stood still until the reduce had ended.
- Queuing the submission's jobs shortened the median submission from 2.8 to 2.0 s in one run and not in two others. Queuing the download's reads changed its 0.9 s by at most 0.1 s. Neither gain exceeds the noise; both matter when the work is in threads.
- Pinning the threads to cores gave no gain that the noise did not hide.
- `sendfile` would save an estimated 0.4 s of the trainer's download. It was not built: the socket would refer to cached pages after their verification, so a complete response could be wrong.

One machine lost 39% of its processor time to its hypervisor, and those runs took 7 to 10 s: every owner waits for its update. It was replaced after the first row.

## What limits it

`lossless` is bound by the link: 1.16 model sizes take 7.9 s, and the first 3 s run at two thirds of the rate, while the submission takes the processor.

`int8` is bound by one core of the slowest machines. Their submission takes 3.5 s, and their gather 2 to 3 s. No part of the event loop's time is large: system calls, TLS records of 16 KiB, copies of the request body, the kernels and BLAKE3 each have 5 to 30%. These kernels have no TLS offload. The next step is a data path outside the interpreter's lock: one native call per batch that reads, decodes, hashes and writes, or a free-threaded Python.

## One session for plain and masked rounds

`SecureSession` overrode 16 of the session's 32 methods and wrote three of its private fields, and the masked reducer
overrode the plain one likewise. Now the session gets an `Aggregation`, which never calls back: a change of the scale
is a value that the session compares. `Merge` runs the stages for either `Reducer`. The site's own update moved to
`OwnUpdate`, because a new scale and a new owner both restart its upload. The code got longer, by the two protocols.

## Abandoned updates

Scratch space was append-only until the commit. A site that restarted after each submission, in a round that needed its
update, left its share at every owner each time. With a model of 4 MB, 45 restarts filled volumes of 28 MB, and the
round could then never commit.

| Option | Result |
|---|---|
| Refuse a site's further updates after a few | Not built: the round may need exactly that site. |
| One scratch per site | Not built: the prepared pages would have to be divided before the shares are known. |
| Release an update when its announcement ends | Not built: a site that is offline for a moment would upload again. |
| Free extents, and keep each site's newest and its listed update | Chosen. After the same 45 restarts the scratch files had 0.8 MB, and the round committed. |

The same kind of growth came from every new list: its partial sums, its merged chunks, and in a secure round a synced
file. The sums and files of the last four plans are kept. A successor that decides a still older plan costs at most
that round's training. A release can overtake a worker thread, so readers
checked for it after their last read, until [reference counts](native-batches.md#buffers) replaced that check.

## Guards

Six guards could be deleted together with only one failure. Each now has a scenario in `tests/simulator/test_guards.py`,
which also runs without its guard and must then fail. Writing them found one hole: an owner checked that an object is
not another site's update only before it waited for the chunks, so a request that came before the announcement was
served. The pin before a vote stays. The gather pins the same model in practice, but only while the leader's directive
names it, and we could not prove that this covers a directive that changes before the vote is written.

## The collection timer stays

We tried to remove the timer of `api/process_tuning.py` by listing the cyclic garbage of a real peer with the collector
off: five peers, 23 secure rounds, one peer restarting every 3.5 s. It had 74,000 objects and no open file. Beside two
cycles of the secure round itself, the cycles were those of libraries: msgspec's type lookups, aiohttp's refused
requests, and failed connection attempts. The last two are tracebacks, which keep whatever their frames refer to. We
cannot break those, and a stalled peer allocates too little to start a collection, so the timer stays.
