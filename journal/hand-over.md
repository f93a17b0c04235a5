# The hand-over between a trainer and its peer

## The problem

In c56d586 an update and a model each crossed the peer's event loop as an HTTP body. On 40 machines a submit of 800 MB took 2.2 s in the median and 5 s at worst. The client then needed another 1 to 3 s for the model: the peer read and verified it, and the client faulted in a new buffer and computed a sequential SHA-256. The benchmark hid part of that, because it did not use `Client`.

## Results

`python -m benchmarks.hand_over`, `int8`, two peers and the trainer on one machine. Each cell is the range over all rounds, the first included. The machines are shared, and one configuration varied by up to a factor of two between runs. A peer's CPU seconds during a submit include sending half of the update over TLS.

| Seconds | Machine | c56d586 | d9f16fc |
|---|---|---|---|
| `Client`, 800 MB: submit | 4 cores | 1.2 to 2.0 | 1.1 to 1.5 |
| The peer's CPU | | 1.8 to 2.8 | 2.2 to 3.8 |
| `Client`, 800 MB: download | | 0.76 to 2.9 | 0.17 to 0.29 |
| `Client`, 20 MB: submit | | 0.063 to 0.141 | 0.052 to 0.154 |
| `Client`, 20 MB: download | | 0.043 to 0.132 | 0.012 to 0.038 |
| PyTorch callback, 800 MB: submit | 32 busy cores, 4 PyTorch threads | 1.8 to 2.2 | 0.79 to 0.95 |
| PyTorch callback, 800 MB: download and load | | 0.85 to 2.7 | 0.13 to 0.18 |
| PyTorch callback, 20 MB: submit | | 0.069 to 0.113 | 0.060 to 0.151 |
| PyTorch callback, 20 MB: download and load | | 0.052 to 0.092 | 0.019 to 0.031 |

Plain HTTP was measured before the last two changes below: with 800 MB, a submit took 1.3 to 2.1 s with c56d586 and 1.1 to 2.1 s after, and a download 0.6 to 1.2 s and 0.7 to 1.1 s. With 20 MB nothing changed either.

The download gains a factor of five, and the peer no longer reads the model for it. **The submit gains little on an idle machine, and no CPU.** Its work was never mainly the copies. By thread, 800 MB cost 0.65 s of SHA-256, 1.1 s to read and verify the base, encode and store, about 0.3 s to leave the ring with `pread`, and 0.55 s on the event loop for TLS. The roofline is the SHA-256, 0.65 s.

## Whole rounds against 0.3.0

`benchmarks.large_model --sites 1 --directory /dev/shm` with `int2`, on an idle AVX2 machine. One site encodes and merges the whole model. Eight studies ran at once on four cores each, and those of 4.5 GB on eight. Cells are blocked seconds of 9a819edf: the median of three alternating runs, then the worst, and 68fd13f's median in parentheses. The host was busy during the first pair. The last two columns are single runs.

| Interface | Type | 20 MB | 800 MB | 4.5 GB | 20,000 tensors, 40 MB |
|---|---|---|---|---|---|
| `Client` | float32 | 0.36, 0.50 (0.27) | 7.1, 9.0 (4.5) | 25.0 | |
| | bfloat16 | 0.64, 0.98 (0.55) | 8.2, 9.3 (6.5) | | 2.6 |
| HTTP | float32 | 0.36, 0.55 (0.27) | 7.5, 8.6 (5.5) | 30.4 | |
| | bfloat16 | 0.67, 0.87 (0.49) | 8.4, 10.6 (6.5) | | 1.4 |
| PyTorch | float32 | 0.42, 0.55 (0.43) | 6.6, 7.7 (4.1) | 28.1 | |
| | bfloat16 | 0.74, 1.01 (0.65) | 7.6, 8.1 (6.4) | | 5.3 |
| Lightning | float32 | | | 25.0 | |
| | bfloat16 | 0.71, 1.05 (0.62) | 7.3, 8.4 (5.6) | 27.8 | 8.6 |
| Hugging Face | float32 | 0.41, 0.58 (0.39) | 6.8, 7.0 (3.9) | | |
| | bfloat16 | | | 27.6 | 9.0 |

Empty cells were not run, except for three of 4.5 GB in bfloat16, which the busy run's time limit of 160 s cut off.

**Nearly every cell is slower than at 68fd13f**, by 19 to 76% at 800 MB. The peer's CPU time grew, from 9.2 to 12.9 s for PyTorch with float32. It now [computes each encoding and merge twice](checked-merges.md), but that was not isolated. The time after the commit is unchanged, at 0.2 to 0.5 s for 800 MB through shared memory. The worst gap between interfaces is the callbacks' [cost per tensor](trainer-memory.md#20000-tensors).

## Updates

| Option | Result |
|---|---|
| A sealed memory file with the whole update | Not built. Nothing can be encoded before the seal, and a sealed file cannot be reused: every round would fault in 800 MB, which costs 3 to 5 CPU seconds on these machines. One file per segment pipelines, but has the same faults. |
| **A ring of two slots, from which the peer copies** | 8 MiB at any model size, faulted in once. The trainer's copy takes 0.13 to 0.25 s, against 0.35 to 0.48 s for sending to a socket. The peer's copy is what makes the bytes immutable. |

How the peer gets through the blocks, in the order tried:

| Version | Result |
|---|---|
| `pread` in a thread, one job for the SHA-256 and one for encoding | 800 MB in 1.0 to 1.4 s. 20 MB took 0.06 to 0.15 s and *more* CPU than c56d586: three thread handovers cost over 1 ms per batch. Eight batches instead of 32 saved a third of that, but need four times the memory in each of 1,000 peers. Batches of 1 MiB, meant to stay in the cache, doubled the time for 800 MB. |
| A mapping instead of `pread` | 2.0 to 2.3 CPU seconds instead of 2.1 to 3.3 on one machine, and within the noise on another. The ring is sealed against truncation, so the mapping cannot raise SIGBUS. |
| The SHA-256 inside the encoding job | One handover less. |
| **Threads that read the ring themselves** | On an idle machine the same as jobs: 1.1 to 1.5 s against 1.1 to 1.3 s. |

The last change answers a measurement on 40 machines: with jobs, the median submit still took 2.4 s while 1.5 cores were idle. The suspected cause is that a job's successor starts about six iterations of the event loop later, and an iteration then serves 39 links. A benchmark with two peers cannot show that, and this entry has no figure for the gain on 40 machines.

HTTP and shared memory now feed one pipeline (`round/blocks.py`), and differ only in how a job gets its block. One thread hashes for as long as blocks are queued, and a block releases the GIL three times on its way out of the ring instead of six ([critical-path.md](critical-path.md)). With two peers on a busy machine, 800 MB took 0.58 to 0.95 s through `Client` and 0.81 to 1.13 s over HTTP, against 0.68 to 0.82 s and 0.91 to 1.85 s before: the gain shows only while the links are busy.

For 20 MB, one, two and four threads took 0.078, 0.077 and 0.094 s, with 0.09, 0.11 and 0.14 CPU seconds; jobs on the event loop took 0.079 s. A chunk of 64 KiB is encoded in less time than the GIL takes to change threads. So a model of up to 32 MB gets one thread.

**The SHA-256 stays.** `update_hash` is documented as the SHA-256 of the body, and the peer must compute it from the bytes that it merges. It delays only the signature: chunks are served as they are encoded, and a predicted list is merged before the seal. It bounds the encoding at 1.3 GB/s, which is more than a link of 1 Gbit/s carries of `int8`, and about 0.2 s too slow for `int2`.

`find_slow_machines` and `submit_seconds` stay too. On 40 machines the submits still ranged from 1.2 to 4.6 s, and `seconds_left` needs the figure in any case.

## Models

| CPU seconds for 800 MB | Obtain and verify | First write to every page |
|---|--:|--:|
| A private mapping of the peer's file, with chunk digests | 0.17 | 0.79 |
| **A copy into reused huge pages, with chunk digests** | 0.23 | 0.02 |
| A sequential SHA-256 alone | 0.63 | |

The copy is cheaper for a trainer that trains in place, and spreads over the cores. Above all, a private mapping is not private until it is written: it follows a repair or a corruption of the file, raises SIGBUS after a truncation, and keeps a pruned file's disk space. The price is one spare buffer in the trainer's process, which the first task faults in while it trains. A buffer is reused only when its last view is gone.

The digests come from the peer's manifest, which it computed from bytes that match the model hash. After a mismatch the client requests the model over HTTP, so that the peer finds the damage itself and repairs it.

A thread now reads and hashes up to 8 MiB in one native call, instead of 1 MiB in two. That is 270 releases of the GIL for 2.15 GB instead of 4,300, each of which [can cost 70 µs in series](large-models.md#roofline). Its own gain was not timed.

## Finding the peer

Descriptors need a Unix socket. An abstract one does not cross network namespaces, and any local user can take its name. A permanent one in the site directory would make `shutil.copytree` fail on a killed peer's site. So the peer creates a socket with a random name for each authorized request for a channel, and removes it once the trainer has sent the channel's secret ID. The token never travels on that socket, and each transfer is still an HTTP request, so authorization, errors and retries have one implementation.

## The callbacks

They already passed views of CPU tensors, and load with one copy. But their check for non-finite values, `isfinite().all()`, allocated several temporaries per tensor: 1.46 CPU seconds for 800 MB. A finite sum proves the same in 0.04 s. Tensors on a GPU pass through [pinned buffers](trainer-memory.md#cuda).
