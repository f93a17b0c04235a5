# A member whose disk hangs

## The problem

`fsfreeze` on the leader's volume held a secure round for 12 failure timeouts. The process kept sending heartbeats, so
every wait that ends when a member goes offline went on: for the leader's own decision, and for each holder to save its
masked sums. Only the timers for a stalled round ended it. The simulator had slow jobs, but none that never completes.

## Options

| Option | Result |
|---|---|
| A timeout on the write of the masked sums | Not built. It covers one wait of several: promises, decisions, votes and spilled chunks hang too. |
| Treat any job that takes a failure timeout as a stall | Not built. Verifying a large model takes longer on a healthy disk. |
| Probe the disk periodically | Not built. It would find a hang while the sites train, for an fsync per peer every few seconds, also with 1,000 peers on one machine. |
| A slow job starts a probe, and an overdue probe is reported in the status | Chosen. The failure detector suspects such a member, so every rule for an offline member applies, and no wait has a special case. |

The probe is one byte and an fsync. It also queues for a worker thread, so it finds a pool that hung jobs have filled.
A write that hangs on the event loop stops the heartbeats, which was always handled like a pause.

Like a late member, a stalled one is suspected only while the others keep a quorum without it and are the majority. That
was expected to protect a machine whose disk is slow for all its peers, and [did not](#slow-disks).

A probe can queue behind the peer's own model file: 6 s for 763 MB at 125 MiB/s. While a peer uploads, gathers or
catches up, the probe therefore gets the model's size at 50 MiB/s in addition. That rate is a guess with a margin, and
a large model's hang in those phases is found later by that time.

## Results

Simulator, five members, rounds of 4 s, a failure timeout of 5 s. The fault starts 0.2 s after a commit. The figures
are virtual seconds until the next commit, which takes 3.8 s without a fault.

| Round; member | Crash | Hang, without the probe | Hang |
|---|--:|--:|--:|
| Plain; leader | 3.6 | 5.3 | 5.3 |
| Plain; other | 3.6 | 3.8 | 3.8 |
| Secure; leader | 3.8 | 65.8 | 9.4 |
| Secure; other | 3.8 | 24.6 | 9.6 |

A crash during training is noticed before the round needs the member, and a hang only at the first write. So a hang
costs about one failure timeout more, once. With five real peers, rounds of 2 s and the leader's ext4 volume frozen,
the next commit came after 1.3 s in a plain study and 4.4 s in a secure one (one run each).

## Slow disks

With 250 peers on one disk of 125 MiB/s, probes were overdue at a changing minority of the peers. The leader dropped
their updates, and each new list restarted the gather ([slow-second-round.md](slow-second-round.md)).

| Option | Result |
|---|---|
| A longer timeout, or a lower assumed rate | Not built. Any constant fails for some number of peers, and delays every real detection. |
| Count the peer's own completed jobs as progress | Not built. A peer that waits for one fsync behind 249 others completes nothing. |
| **The device's completed writes, from `/sys/dev/block`** | Kept. The disk is stalled only if that counter stands still too. Reads do not count, because a frozen volume serves them. Btrfs, ZFS and overlays have no such counter. |
| **Compare the probe's wait with the median member's** | Kept, with a factor of 4. A real hang exceeds any median in time. A reported wait makes the others probe too, because an idle member would report 0. |
| Remember a wait for two rounds | Failed in the simulator: two quick commits erased the majority's waits, and the slowest members went offline. A peer now reports the longest of its last three probes. |

`python -m benchmarks.close_round --peers 250 --max-group-size 16 --compression int2 --rounds 3` on one VM with 8 cores
and an ext4 disk capped at 125 MiB/s, one run per row. Writing 250 models and differences takes at least 41 s there.

| Code | Commit, by round | Merged updates | Stall reports |
|---|---|---|--:|
| fdbec3e, both tests | 65, 63, 61 s | All | 0 |
| fdbec3e without the device's counter | 63, 62, 63 s | All | 1,594 |

With a frozen ext4 volume under the leader of five peers, the next commit still came after 1.3 s in a plain study and
4.5 s in a secure one (one run each). The cost: a write that hangs while other processes still write to the same
device, as under a cgroup's throttle, counts as slow, and only the timers of a stalled round end that wait.

### Not fixed: a slow disk without free memory

The same command with `lossless` nearly fills the VM's 32 GB: a peer has 87 to 100 MB of its own, before the page cache.
No disk was reported as stalled in the first run. But event loops stopped, so that sites went offline like paused ones.

| Code | Commit, by round | Merged updates |
|---|---|---|
| fdbec3e | 76, 102, 233 s | 250, 250, 246 |
| fdbec3e, with every file job in a worker thread after a slow probe, and a thread that logs a blocked loop's stack | 103 s; a driver process died after round 2 | 250, 239 |

The guess was that jobs below `INLINE_WORK_BYTES` block the loop on the disk. The variant did not help and was dropped.
The long blocks, of up to 106 s, were in TLS and signing calls that use no file. They probably waited for evicted code
pages or for memory, which was not confirmed.

The stacks did show one bug, with 39 blocks of up to 6 s. With several groups, fetched merged chunks spilled to a file on
the event loop at any size, because the test for free memory read the wrong scratch. That is fixed, but was not measured
again. A batch of at most 1 MiB is still written on the loop.
