# The data path at 800 MB

## Problem

The first complete version (tag `baseline`, commit 871517a) already overlapped scatter, reduce and gather and used delta coding. It still needed 43 to 50 s for 40 machines, 800 MB, 1 Gbit/s and a 50 ms round trip. The target is 15 s.

All runs below use that workload, on 4-core virtual machines whose speed differs by up to a factor of 2 and drifts between runs. Most rows are two or three rounds of one run, so differences under about 1.5 s are within the noise. Current figures are in docs/performance.md.

## Roofline for one peer and round

| Phase | Bytes | Limit | Seconds |
|---|---|---|---|
| Submit: receive, SHA-256, check, BLAKE3 | 800 MB | SHA-256 on one core, about 1.1 GB/s | 0.7 |
| Scatter | 780 MB raw, 490 MB coded, each way | Link | 3.9 |
| Seal | One message | Round trip | 0.05 |
| Reduce | 800 MB of inputs | 4 GB/s, overlaps the scatter | 0.2 |
| Gather | 780 MB raw, 470 MB coded, each way | Link | 3.8 |
| Hash, write and sync the model | 800 MB | Overlap the gather | 0.05 |
| Result, proposal, vote | Three messages and three fsyncs | Round trip | 0.1 |
| **Sum of what cannot overlap** | | | **8.6** |

The raw bandwidth floor is 12.5 s. With spread submissions, one upload and the gather overlap, and the sum is about 5.1 s.

## What was tried, in order

| Change | Commit time | CPU per peer | Verdict |
|---|---|---|---|
| Start: 40 machines | 43 to 50 s | 28 to 32 s | |
| Touch memory and page cache before the round (8 machines from here) | 19.7, 21.7 s | 23 s | Kept |
| ...and the codec on the event loop instead of a thread | 17.1, 19.6 s | 17 s | Dropped: it blocks heartbeats, and larger requests gain more |
| ...or chunks of 1 MiB instead of 256 KiB | 14.2, 15.4 s | 16 s | Became 512 KiB chunks with up to 1 MiB per request |
| ...or no delta coding | 17.3, 17.8 s | 17 s | Dropped |
| Batched requests, allocator settings, NumPy codec (40 machines from here) | 16.9, 22.8 s | 17 s | |
| The same with the C codec | 14.1, 15.9 s | 14 s | Kept |
| Reuse buffers across rounds; scatter before gather | 13.4, 13.8, 14.3 s | 14 s | Kept; not measured apart |
| Window gain 6 instead of 3 | 19.5, 35.8 s | 16 s | Dropped; one machine was also very slow in that run |
| Write merged chunks behind | 15.7, 16.2, 17.7 s | 15 s | No gain, see below |
| Pause the scatter during the site's own submission; move chunks from owners below 0.7 of the median rate | 13.8, 14.3, 14.7 s | 18 s | The slowest submission fell from 5.9 to 2.7 s, but the moves added 20 to 30% traffic |
| The same without those moves | 11.5, 15.2, 15.8 s | | Kept, see below |

### Cold memory

A profile showed a quarter of all samples in plain memory copies. The hypervisor takes back pages that the guest has freed: writing 800 MB took 2.3 to 4.2 s the first time, 0.03 s the second time, and 1.9 to 3.4 s again after the memory had been free for 6 s. The page cache behaves the same. Freeing each round's buffers, which looked tidy, put this cost on the critical path three times. The peer now touches its buffers while the site trains, and keeps them.

### Interpreter time per request

With 256 KiB requests, the interpreter took about 500 µs per chunk, and the process switched threads 30,000 times a second: the event loop and the codec thread handed the GIL back and forth at every short NumPy call. Batching and a codec that is one call per chunk (delta-coding.md) removed most of both. glibc also returned every megabyte buffer to the kernel; `api/process_tuning.py` stops that. Its gain was not measured alone.

### Wrong guess: disk stalls

One owner usually finished seconds after the median one, and some submissions took 6 to 9 s. The guess was that a stalled disk write blocked the compute thread. Merged chunks are now written behind and slow jobs are logged, and the log showed no slow job at all. The write-behind stays, because a slow disk then cannot delay other peers. The real causes were these:

- A machine that was a little slower at its own submission was starved by the 39 updates that it began to pull.
- A rule switched delta coding off after one stall of the event loop, which gave the slowest machine 60% more traffic. The rule is gone.
- TCP shares an uplink unevenly, as described next.

### Moving chunks from a slightly slow owner

The leader compared the owners' reduce rates and moved the chunks of the slow ones early (last in commit e7ab07c). With spread submissions, the steady rounds took 10.6 and 11.2 s at a threshold of 0.7, 10.1 and 11.6 s at 0.5, and 8.7 and 11.7 s without any move. The rule fired up to its limit in most rounds. The likely reason is that an owner which inherits chunks must wait for their inputs, and then looks slow itself. It was removed. An owner still loses its chunks if it has not delivered half of them well after most owners have finished.

Switching the pacer off gave 9.1 and 10.6 s on the same machines, so its gain at 1 Gbit/s is within the noise.

## Spread submissions and 100 Mbit/s

Measured on one machine with 40 namespaces, 20 MB and 100 Mbit/s.

| Change | At once: commit | Spread: commit |
|---|---|---|
| Before | 2.8 s | 2.5 s |
| Pace the upload, lowest chunk first; start writeback while hashing | 2.5 s | 1.8 s |

The two changes were measured together, but their phases are apart in the logs. Unpaced, the last site's update reached the first owner after 0.25 s and the last after 1.46 s, and that owner then needed a second to serve its chunks. Paced, all owners finish between 0.97 and 1.20 s. Early writeback cut the time from the median gather to the median vote from 0.31 s to 0.03 to 0.11 s.

Pacing at the rate measured in the same round took 5.1 s in a first round: the samples came from single sources and were too low, and the pacing then kept them low. A first round is now unpaced. That was not enough: one slow download on one machine later made a round at 800 MB take 64 s. The pace now also rises with the open round's download rate and with the last upload's rate.

A site that is still uploading at the seal gives up its chunks, so its uplink carries its update once. That costs the others about 15% more traffic.

After the pacing fix (fd9abc5), the two steady rounds of the spread workload at 800 MB took 7.6 and 7.2 s. The runs before it took 8.5 to 11.7 s. It is one run, so the fix's share of that gain is not known. Its unpaced first round took 17.8 s, and one site needed 49 s to adopt; that was not traced.

With faults in consecutive rounds, the benchmark printed 8.6 s for a paused leader, less than a fault-free round. The previous victim had submitted 11.8 s late, which moved the origin of the measurement. From the common start, that round took 20.4 s. Leave a round between faults.

### The spread of the submissions

The 100 Mbit/s workload was first timed with a spread of 15 s, to save time, and its last adoption took 2.11 s. With 40 sites, that leaves four or five uploads running at the seal, and each of those sites gives up its chunks. With the specified 60 s, one does, and the last adoption takes 1.69 s against a target of 1.65.

The remaining tail is the gather of a few sites, which finish 0.3 to 0.4 s after the median and whose downlinks drop packets. Three changes, six to eight rounds each, stayed within the noise:

| Change | Last adoption |
|---|---|
| None | 1.66 to 1.85 |
| The gather yields only to a busy link, not to a full scatter window | 1.65 to 1.86 |
| The gather never yields | 1.59 to 1.81 |
| A minimum window of 1.6 MB instead of 1 MB | 1.71 to 1.84 |

## Uneven links at full size

40 machines, 800 MB, 22 links of 1,000 Mbit/s, 14 of 100 and 4 of 30, 10% stragglers. The scaled workload (20 MB, 15 s, no delay) meets its targets and predicted none of this.

| Commit, interval | First round | Second round |
|---|---|---|
| 95aa8fe, 600 s | Commit after 92 s, inclusion 0.77 | 25 of 40 updates |
| e7ab07c, 600 s | 73 s, 20 of 40 updates, inclusion 0.50 | Stopped after 160 s without a commit |
| fd9abc5, 150 s | 107 s, 6 of 40 updates, inclusion 0.27 | 37 s, 33 of 40 updates; the 30 Mbit/s sites cannot fit this interval |

In the second round on e7ab07c, all 36 updates were sealed at the deadline, and most owners had reduced 2 s later. The leader then dropped one site, and the three 30 Mbit/s sites as too slow. It sealed nine more lists in the next 95 s, down to 22 updates. In the first round on fd9abc5, the leader dropped 21 updates within 0.1 s of the seal, 16 of them from 1,000 Mbit/s sites. [uneven-links.md](uneven-links.md) has the causes and the fixes.

## A slow machine

Several of 40 virtual machines were up to three times slower than the rest, and not the same ones in every round. One had 30% steal time. In nearly every round, the machine with the slowest submission was also the last to reduce, up to 6 s after the median. These runs followed each other on the same machines, all sites submitting at once:

| Change | First round | Steady commits | Last adoptions |
|---|---|---|---|
| None, before that machine slowed further | 21.2 | 11.9, 13.3, 14.8, 15.2 | 16.2 to 19.2 |
| (a) An owner does not gather while its scatter window is full | 21.3 | 16.2, 16.8, 15.3, 16.0 | 24.0 to 25.7 |
| None | 18.8 | 16.8, 18.8, 20.6, 19.0 | 24.5 to 26.8 |
| (a), and (b) no chunks for a machine whose submission was slow in the previous round | 16.9 | 14.1, 16.4, 12.6, 14.9 | 17.5 to 24.9 |
| (b) alone | 21.2 | 11.9, 15.3, 20.5, 16.6 | 16.0 to 23.2 |
| (a), and (c) move its chunks at the seal if this round's submission was slow | 12.2 | 12.4, 13.1, 12.8, 12.9, 12.3, 12.0 | 16.3 to 18.3 |

(a) and (c) are kept. (b) assumed that a slow machine stays slow: it relieved the machines of the previous round, and another one was last. The code of (b) was not committed; it was a filter in `compute_owner_weights` with the thresholds that `relief.py` has now. Unlike the reduce rate, which failed as a signal (above), the submission is the same work on every machine, and a move does not change it. (c) moved the chunks of three to seven owners per round.

With spread submissions, (c) only added traffic to a gather that is bound by the link: 7.5, 7.8 and 8.3 s. It now applies only while most uploads are still running: 7.3, 7.9 and 7.2 s.

Every move makes every site upload those chunks again. One owner of 22 costs a 30 Mbit/s site 6 s, so a move is made only if it saves more time than it costs the slowest link.

## What is left

The submission (1.1 s, and 3 s on a slow machine) cannot overlap the scatter, because the signed header needs the update's hashes. A machine that is three times slower than the rest still adopts the model last.
