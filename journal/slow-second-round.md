# The slow second round of 1,000 peers on one machine

## Problem

With 1,000 peers on 32 cores, a second `lossless` round on ce9a27c took 51 s, and its last sum came 33 s after the seal. An `int2` run on 549ac1c had printed no second round 185 s after its start ([idle-peers.md](idle-peers.md)).

Neither run was repeated at that size. The runs below keep its ratio of peers to cores and memory: `python -m benchmarks.close_round --peers 250 --max-group-size 16` with debug logs, on VMs with 8 cores and 32 GB. M is the model's size.

## Chunk moves explain the late sums

`lossless`, four rounds per run, alternating on two VMs. 6d138a8 has the rule that moves no lagging owner's chunks among hundreds of local peers ([groups.md](groups.md)). All checks passed.

| Commit | Rounds | With excluded owners | Last sum after the seal | Last adoption after the first round: median, range |
|---|---|---|---|---|
| 112f3d0 | 12 | 9 | 11 to 16 s in 7 rounds, all with moves; otherwise at most 4 s | 31.8, 30.3 to 33.8 s |
| 6d138a8 | 16 | 1 | At most 5.7 s | 29.9, 26.1 to 38.1 s |

The late sums are gone, but the gain in the round's time is within the noise.

Peers with link rates are not covered by that rule. With 1,000 `int2` peers on four such VMs (112f3d0), the leader moved chunks in all three rounds, and the last sum came 24 to 31 s after the seal.

## Hedged requests add traffic

A saturated machine makes most requests overdue, so the gather duplicates them. The round of 38.1 s had no moves, and its median peer sent 1.89 M instead of 1.45. One run of each variant on each of four VMs:

| `MAX_DUPLICATE_REQUEST_COUNT` | Busiest peer, M sent | Last adoption after the first round: median, range |
|---|---|---|
| 4 | 2.1 to 6.9 | 25.3, 21.9 to 33.2 s |
| 0 | 1.6 to 1.8 | 24.2, 17.4 to 33.1 s |

The limit stays at 4: the times overlap, and without duplicates a stalled source delays a download. One round without them missed two updates (`deadline_missed`).

## The `int2` run probably needed more time

No `int2` run stalled on an unlimited disk. With 250 peers the last adoptions took 26.3, 20.6, 17.3 and 20.6 s, and with 1,000 peers on four VMs 67.2, 54.2 and 56.8 s. All checks passed.

The benchmark prints a round only after it has checked the model. Its NumPy reference takes 3.8 to 4.6 CPU seconds per block of 1,000 `int2` updates, against 0.13 to 0.18 for `lossless`, and the model has 39 blocks. The rounds were 25 s apart with 250 peers, and 66 to 75 s with 1,000. Start-up, two rounds and two checks can therefore exceed 185 s. This is an inference, because that run left no logs.

## One slow disk for hundreds of peers

`int2`, 250 peers, 6d138a8, one run per row:

| Disk | Commit, by round | Merged updates | Stall reports |
|---|---|---|---|
| Unlimited (112f3d0) | 21, 16, 13, 16 s | All | 0 |
| 250 MiB/s | 39, 35, 34 s | All | 52 |
| 125 MiB/s | 69, 125, 121 s | 250, 133, 82 | 2,738 |

The probe of a hung disk ([hung-disks.md](hung-disks.md)) allows for the peer's own writes at 50 MiB/s, but here each peer gets 0.5 MiB/s. While fewer than half of the members report a stall, the leader counts them as offline and drops their updates as `upload_incomplete`. Each new list restarts the gather, which writes the model files again: round 2 had ten lists. Every peer committed all three rounds, but the run was ended before its last check.

The probe now [tells a busy disk from a hung one](hung-disks.md#slow-disks).

## Disk space is an unlikely cause

Per peer, 24 `int2` peers on one file system peak at 66 MiB, because the base model stays until the new one is written. `lossless` peaks at 53 MiB. With 64 MiB per peer the rounds were normal. With 58 MiB three sites were excluded as `disk_full`, and with 50 MiB the second round stalled with that warning. `cluster up` then demanded 61 MiB, and now [derives the peak](cluster-launcher.md#disk-space).
