# 1,000 peers on one machine: processor, disk and kernel

## Problem

Workload G took 33 and 51 s with `lossless`, and 27 and 24 s with `int2`, against targets of 25 and 15 s ([idle-peers.md](idle-peers.md)). **The targets are still missed.**

The runs of G below are `python -m benchmarks.close_round --peers 1000 --rounds 2` with debug logs and `vmstat`, on an idle virtual machine with 32 cores and 128 GB. Each is a single run on a fresh machine, and they did not alternate. A pair of figures is the first and the second round.

## Roofline

| Resource | Limit | Consequence |
|---|---|---|
| Cores | 32 CPU seconds per second | 15 s allow 0.48 CPU seconds per site, the trainer's 0.05 included. Hashing, encoding, decoding and copying 20 MB take about 0.13. |
| Disk | About 13 GB at 1.5 GB/s or more, and then 0.2 to 0.9 GB/s | The 20 GB of a round took 21 s in the best case. They cannot start before the first sums, at 10 s, so `lossless` cannot reach 25 s on this disk. |
| Dirty pages | The kernel starts to write at about 9 GB | `int2` must sync only 1.3 GB, but the full files were written ahead of it. |

Waiting is not free. While the peers waited for the disk, the machine was a third busy, which is 10 ms per peer and second, against under 4 between rounds.

## Runs

| Commit | Encoding | Commit time | Last adoption | CPU seconds | MB | Checks |
|---|---|---|---|---|---|---|
| daf7639 | `lossless` | 44.0, 34.7 | 53.5, 42.2 | 1.05, 0.95 | 73, 73 | Finished; the result was cut from the output |
| f4d041d, with the fix of 8173b47 | `int2` | 19.0, 26.0 | 29.5, 31.9 | 0.73, 0.77 | 38, 42 | Passed |
| f92a0e5: no full file in the gather | `int2` | 16.2, 12.8 | 40.2, 22.5 | 1.04, 0.61 | 41, 40 | Passed |
| cc88097: and no pages loaded for it | `int2` | 17.2, 12.7 | 37.8, 18.9 | 1.03, 0.57 | 39, 41 | Passed |

`lossless` was not run again. An `int2` run on c2eeb41 committed no round in 300 s, while the host withheld half of the processor time.

## No full file in the gather

On f4d041d the kernel wrote 13 GB during the gather, which used up the disk's burst. Each later fsync waited about 5 s, and the second round's votes were repeated in a new ballot.

A peer already assembles a model from its difference if the full file would exceed the limit for dirty pages ([difference-votes.md](difference-votes.md)), but it counted only its own file. `cluster up` now tells its peers how many they are (b2b6e62). They also delay the writeback by 12 ms per local peer, and load no pages for the next full file (cc88097).

This is a trade-off. The commit and the second round gained 2 to 13 s, but **the first round's adoption lost 8 s**: for 20 s after its commit the kernel took 40 to 70% of the processor, and the delayed writeback began in the middle. The likely cause is the first use of 40 GB of pages, for the trainers' next buffers and for the full files, which is expensive in a virtual machine. It was not profiled. The change is kept because a study has one first round.

The full files are still written, in 20 to 30 s after the adoption, and the second round's CPU figure omits that. Rounds that follow each other faster than that wait for the disk.

## The other changes

| Change | Gain by itself |
|---|---|
| Hash a small model in batches of 1/32 of its size instead of 4 MiB (c2eeb41) | 48 `int2` peers, one run each. Reading back took 26 ms with 4 MiB, 11 with 1/16 and 7 with 1/40. Peak anonymous memory was 82, 70 and 65 MB. |
| Time slices of up to 50 ms from 8 peers per core on (8c69a91) | See the next table. |
| An overloaded peer waits longer for the `Commit` before it fetches the entry (2404ebb) | Not measured in a round. An entry of 1,000 updates takes 103 ms to verify in full, and 14 ms with sampled signatures. That commit's message also names pings, which b6cdef5 removed instead. |
| A step no longer compares the sealed list with the predicted one again (2404ebb) | Not measured |
| A pool's waiting sites take turns to poll (f80b073) | Not measured alone |

Six clusters of 160 `int2` peers ran at once, each on five cores. Only their first round finished, and they did not start it together, so the differences are weak evidence.

| Variant | CPU seconds | Last adoption | Verdict |
|---|---|---|---|
| Unchanged | 0.76 | 28.5 | |
| Slices of 50 ms | 0.60 | 21.0 | Kept |
| Slices, and a GIL interval of 100 ms | 0.64 | 23.4 | Dropped |
| Each peer pinned to a core | 0.70 | 27.1 | Dropped |
| Slices and pinning | 0.69 | 27.9 | Dropped |
| No pings while a round closes | 0.70 | 28.4 | Kept for the peers of one machine |

## Wrong guesses

- **The entry's size dominates.** With warm caches, decoding 1,000 updates takes 0.3 ms, each canonical encoding 3 ms, the validation 10 ms and the certificate 4 ms. Nothing was changed.
- **The benchmark's check lacked cores.** It already ran in 32 processes, but one of them had four of the 39 blocks. With at most two, and with smaller slices, the time from the last adoption to the printed round fell from about 50 to about 40 s. A whole run with its checks takes 245 to 270 s.

## Real training

`python -m benchmarks.trained_rounds --peers 64 --rounds 4` times whole rounds of `cluster up --train`. The three versions ran at the same time on 8 cores each, three times with the cores rotated, on a machine with other load. All checks passed.

| Version | Seconds per round | Peer's CPU seconds | Trainer's CPU seconds |
|---|---|---|---|
| c56d586, `lossless` | 7.0, 7.7, 8.9 | 0.60, 0.64, 0.70 | 0.26 to 0.27 |
| cc88097, `lossless` | 6.6, 6.7, 7.9 | 0.51, 0.53, 0.56 | 0.25 to 0.27 |
| cc88097, `int2` | 6.1, 6.7, 8.1 | 0.46, 0.50, 0.53 | 0.25 to 0.28 |

The peers use 18 and 22% less processor time. The medians of the round's time are 13% shorter, but their ranges overlap.

## Not done

- A profile of the adoption at 1,000 peers. It is now a third of a steady round, and more than half of the first.
- Workload D was not measured again. One of its peers used 0.35 CPU seconds with `int8` under load, of which about 0.1 were steps and messages.
- A TLS handshake takes 11 ms at each end, which is half of the processor time of a start with 250 peers.
