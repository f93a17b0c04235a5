# 1,000 peers

## Problem

The target is a last adoption within 30 s and 80 MB per peer, for 20 MB models on 32 virtual cores, 128 GB and one disk. That leaves 0.96 CPU-seconds per peer and round. A prototype without a ledger, an API or fault handling took 15 s.

## What was tried

Each row is one run of `python -m benchmarks.close_round --peers N`, with other work on the machine. Rows include several changes, because a run takes five minutes.

| Version | Peers | Last adoption | CPU per peer | Memory (PSS) | Links |
|---|---|---|---|---|---|
| Event loop's TLS; any missing route is dialed at once | 250 | 20 to 24 s | 2.0 to 2.3 s | 175 MB | up to 249 |
| Own TLS slices; delayed dials | 1,000 | 52 s | 1.6 s | 88 MB | 61 |
| Early writeback; moving slow owners' chunks; rarer scrubs; smaller windows | 1,000 | 64 s | 1.9 s | 88 MB | 61 |
| No chunk moves on loopback; no early writeback under overload | 1,000 | 62 s | 1.6 s | 83 MB | 61 |

- **Dial storm.** While the mesh formed, each peer saw few others, took its turn as a candidate and dialed every member without a route. A message now causes a dial only if the route stays missing.
- **TLS buffers.** uvloop keeps each connection's buffers at their largest size. Encrypting and decrypting in 64 KiB slices cut 12 peers from 93 to 70 MB each, at the same CPU time (0.44 and 0.53 s against 0.50 and 0.48 s, alternating). A non-blocking `SSLSocket` would need no buffers, but three system calls per 16 KiB record; it was not built.
- **Request batching** on loopback cut the CPU time of 10 to 12 peers from about 0.65 to 0.37 s per round, under different load.
- **Moving chunks hurt.** Scheduling noise looked like slow owners. One group was reduced to a single owner, which sent 35 model sizes. At least a quarter of a group's owners now remain, and nothing moves among loopback peers.
- **Early writeback did not help**, although it does with 40 peers.

## Bottleneck

The first peer has the merged model 20 to 25 s after the submissions start. The rest is the disk and the memory:

- The disk takes about 15 GB at over 1 GB/s and then drops to 100 to 500 MB/s. A round writes 20 GB, and every vote and commit needs fsyncs that wait behind those writes. The time from a majority's gather to the last adoption is about 30 s.
- Peers take 83 GB, so the page cache cannot hold two models per peer, and up to 2 GB/s are read back.
- Processor time alone would miss the target too: 1.6 s per peer is 50 s of 32 cores, although part of it is heartbeats during the wait. At 70 peers a round takes 0.6 s per peer.

Of the interpreter's time, 14% sends heartbeats, 21% is the rest of the step function, and 10% validates entries, apart from the signature checks themselves.

On 8fd2764, one run took 36.8 s with 1.1 CPU seconds per peer, against 56.8 s and 1.6 on 947b7aa. No change in between aimed at this workload, and the two runs did not alternate, so the difference may be the host's. The busiest peer of the first round sent 21.7 model sizes instead of 13.1; that was not traced.

## Control work in proportion to what changed

These changes were tried with at most 200 peers, and no figure of them was recorded. The runs with 1,000 peers are still to be repeated.

| Cost | Change |
|---|---|
| Each approval rebuilt every peer's index and went to a whole group | Approvals go to the leader, and spread in paced batches. Large control messages are compressed. |
| Each step built a heartbeat, and the leader resent the sealed list | A heartbeat is built only to be sent, and the list is sent once. |
| A commit validated its proposal again | It reuses the result. |
| All learners downloaded from the same two relays | A learner downloads from its own group. |
| A failover waited for a dead successor or relay | Peers report all silent neighbors. |

## Not done

Voters could check only their own group's update signatures, which would save about 0.15 s per peer. It was rejected, because a certificate would then no longer prove that a majority saw valid updates. That decision was [later reversed](#signatures).

## Approvals in batches

Each approval pulled with a request of one item per member, went to the whole group, and made each receiver rebuild its index of all declarations and sync its database. With n members and p proposals, a peer did about 32p rebuilds of np items.

| Change | Reason |
|---|---|
| The index is incremental, and equal tuples of proposal IDs are shared | A rebuild was the largest cost of a record |
| An approval of a known proposal goes to the leader, at most once per n / 200 seconds | A declaration includes all earlier approvals, so only the last one matters |
| A peer pulls from the neighbor with the highest sum of sequences, and then pauses for 5 ms per record | Records spread from the leader in two hops, and a flood enlarges the batches |
| Concurrent pushes share one transaction | Every member of a group pushes its evaluation at the same time |
| Messages above 16 KiB are compressed | The declarations of an entry repeat the same IDs |
| A learner downloads from its own group | The busiest peer sent 45 models while 30 learners started. All learners are connected to the same two relays. The gain was not measured. |

One run each of `close_round --peers 150 --parameters 100000 --interval 12 --stragglers 0.01 --sample-counts equal --churn 30:...`, on a machine with other load. The first five changes were measured only together, and with those of the next section.

| | Before | After |
|---|---|---|
| Time for all sites to approve 30 joins | 48.6 s | 14.1 s |
| Joins | Incomplete after 3 rounds | 24, 5 and 1 in three rounds |
| Removals | Incomplete after 3 rounds | 28 and 2 in two rounds |
| Median CPU seconds per peer in those rounds | 0.9 to 1.5 | 0.76 and 0.56 in the first round of a batch, then 0.33 to 0.39 |

The approvals took longer than the first round of 12 s. Why one learner missed the second round was not found.

Verifying declarations only when they are used was rejected: an invalid one with a high sequence would hide the valid one.

## Work per step and per round

At 200 peers, py-spy showed 18% of the interpreter's samples in the merge's progress report, which every step built although few steps send a heartbeat. A step now builds it only when one is due. The sealed list goes to each peer once (`replica/directives.py`), and a commit reuses the validation of its proposal. These gains were not measured separately. The entry is still encoded and hashed several times per round, and fsyncs are unchanged.

## Failover with several groups

A peer reported only the silent members of its own group. So a dead successor looked reachable through a relay, and a dead member of the column kept relaying, until the failure timeout. Peers now report every silent neighbor, and the election skips reported members.

The first version still needed a whole timeout when the leader's machine failed. A column had 8 members and a confirmation needs 13 reports, so dead members of the column stayed online. The election now ignores that state, and two reports stop the relaying.

| 200 peers, 400 kB, heartbeats of 1 s, one run | Commit, seconds |
|---|---|
| No fault | 1.2 to 1.5 |
| Leader paused | 3.6 |
| Leader and 9 adjacent members paused: first version; second | 6.9; 4.0 |
| 30% paused, first version | 5.7 |

## 1,000 peers on one machine after these changes

Commit 0a22b29, on an otherwise idle virtual machine with 32 cores and with debug logs. Each run reached its limit of 290 s before its last round, so its results were not checked.

| Run | Result |
|---|---|
| 20 MB, first round | Commit 69 s, last adoption 79 s, 2.2 CPU seconds and 88 MB per peer; the busiest peer sent 6.9 M. The virtual cores waited 986 s for the host. The median peer had the model after 39 s, and had synced it after 60 s. |
| 400 kB, first round | Commit 23 s, 1.0 CPU seconds per peer |
| 400 kB, leader's 50 adjacent members paused | Commit 35 s. The successor led after 16 s, and the rest took as long as a round without a fault. |
| The round after their return | **No peer had gathered the model 70 s after the seal**, although 995 had summed their chunks. The cause was not found; at 200 peers, with shorter pauses, this did not happen. |
| 950 peers, 400 kB, deadlines of 40 s, 50 joins | Rounds kept committing, 35 to 42 s after the first submission in three of four. The run ended before it reported the joins. |

The expectation that the model's bytes dominate was wrong: with 400 kB a peer already uses twice the target of 0.5 CPU seconds. From the proposal to the median vote took 9 s, and from the certificate to the median commit 4 s. Both phases are mostly signature checks, 1,000 and 501 per peer, so batch verification is the next thing to try. After that come the heartbeats, of which the machine carries 25,000 per second, and the model's fsync.

A study that grows past 1,024 members changes from 32 to 64 groups, which replaces half of each peer's links. That was not measured.

## Stalls in a merge with several groups

Every owner is on the critical path, so one peer in a thousand stalls the round. The stall above was not reproduced exactly, and 20 scripted pauses of 50 simulated peers showed none. But its pattern appeared twice with real processes: nearly all owners had their sums, and nobody had the model. With 400 peers on 10 cores the median owner finished after 10 s and the first gather after 35 s. With 1,000 peers on 20 machines, 30% of them cut off, the gather came 15 s after the sums. These causes were fixed:

| Cause | Evidence | Change |
|---|---|---|
| A relayed call was lost when the relay replaced a link that both ends had dialed. The relay omits that neighbor from one announcement, and the caller looked only on its own tick. The call then waited for three failure timeouts. | The late owners had just logged missing routes or replaced links, and then nothing. After the change, no request for a partial sum took 4 s in six rounds with the same partition. | The announcement itself fails the call. |
| A peer that missed the sealed list got only abbreviated directives, and each new directive postponed the repetition. Moving a late owner's chunks is a new directive. | Found by reading, and reproduced in the simulator | The repetition counts from the oldest unconfirmed directive. |
| The leader owned chunks. It gets the same share of a busy machine as any peer, and has twice the work. | It was among the last five owners, 6 s after the median | Above 128 members it owns none, and it relays last. Above 256, late heartbeats no longer make every member dial it. |
| A peer that started or resumed without relays campaigned and dialed every member. It then sent heartbeats to all, and was everybody's relay. | Up to 141 links instead of 33. The first eight members were among the last owners. | Such dials wait after an outage as after a start, surplus links close before the commit, and such a peer relays last. |
| Members that returned together all downloaded from the leader, the first holder that they heard | Reproduced in the simulator. It is the likely cause of the 21 M after a partition. | They wait one heartbeat for a holder in their group or column. |

A suspicion about inclusion was right: after a failover the simulator merged 36 of 38 live members. A new leader waited only for members to which it had a route, and a member has none if both of its relays failed. Heartbeats now say which members of the sender's group it hears, and the leader waits for those. A fixed wait for every unseen member was rejected, because it adds a heartbeat interval to each failover.

## Where the processor time went

py-spy misled on a saturated machine: it charged the places where a process is descheduled. The figures below are from `time.thread_time()` around the peer's entry points, with 300 peers and 20 MB on 10 cores, which is the density of 1,000 on 32. One run each, with other load on the machine.

| Milliseconds per peer and round | Before | `SCHED_BATCH` alone | All changes |
|---|---|---|---|
| Total | 1,213 | 1,005 | 526 |
| Ticks | 267 | 217 | 58 |
| Handling messages | 87 | 76 | 27 |
| Building the merge's progress report | 49 | 36 | 5 |
| Validating and storing the entry | 66 | 61 | 16 |
| Last adoption, seconds | 30, 31 | 25, 26 | 13.6, 13.9 |

The guess that signatures dominate was wrong at this size. Periodic work does, and it feeds back: a longer round has more ticks. With cold caches a tick cost 2.4 ms and a heartbeat 90 µs. The changes, measured only together except for the first:

- `cluster up` runs its peers under `SCHED_BATCH`, so that a message does not preempt its sender.
- A tick examines only the peers whose heartbeat is overdue. The progress report is built only to be sent, and only the leader gets it.
- With several groups, a peer gets at most 25 heartbeats per second. That changes nothing at 1,000 members.
- The reduce takes one worker job for all ready chunks, instead of two per chunk.
- Records without nested records are encoded without recursion, and signatures are sampled.

On 32 idle cores, 300 peers gain much less, because they do not saturate the machine. Three alternating runs of c12e889 and a9c154c, which also differ in the data path: last adoption 6.8, 7.0 and 7.3 s against 6.2, 5.9 and 6.8 s, and 0.68 against 0.56 CPU seconds.

## Signatures

Members follow the protocol and links are authenticated, so the leader's verification of each header and vote is enough for the promises. Verifying again only limits what one faulty member can do.

| Option | Signatures per peer | Result |
|---|---|---|
| Verify all | 1,501 | At least 0.1 CPU seconds, on the critical path twice |
| Batch verification | 1,501, at an estimated fifth of the cost | Not built. PyNaCl and `cryptography` lack it, so it means own curve arithmetic, whose accepted signatures must equal libsodium's. |
| Verify none | 0 | Rejected: one member could forge a certificate, and with it a member list. |
| Verify those of 64 random members | About 96 | Chosen. Nothing changes up to 64 members. |

The cost is that a leader which breaks the protocol can get a few invalid signatures committed. Approvals stay fully verified, because one signature decides a unanimous change.

## Memory

At 300 peers, a peer had 84 MB, of which about 25 are copied pages of the interpreter, 19 the C heap, and the rest scratch.

| Change | MB | Result |
|---|---|---|
| Free the scratch pages that a round did not use; no huge pages for small scratches | 79 | Kept |
| Also halve the replies on loopback, and keep an eighth of the model for hashing instead of half | 75 | Rejected: 0.56 instead of 0.48 CPU seconds |

Freeing all scratch at the commit would meet the target at the instant of the measurement, but not lower the peak. It was not built.

## 1,000 peers on 20 machines

[earlier-measurements.md](earlier-measurements.md#many-peers) has the results. With 64 KiB chunks and 50 peers behind one uplink, the measured link rate allowed one chunk per request. Requests of up to 256 KiB on a long path cut the time from the seal to the certificate from 3.7 and 4.0 s to 3.1 to 3.4 s in three of four quiet rounds; the fourth took 4.4 s. The runs did not alternate. `int8` is no faster, so bytes are not the limit. Of 3.2 s, 1.0 pass until the slowest machine has its sums, 1.9 until the median peer has the model, and 0.3 until the certificate.

The run with churn was repeated on dbaa8e1, on another set of machines, and was about 1 s slower: quiet commits took 4.2 to 5.0 s, the joins 5.8 s and the removals 5.5 s. Its first round took 8.0 s and dropped one update as too slow. Whether the machines or the code caused the difference was not determined. The run with faults was not repeated: started directly after the other run, three hosts reached the rendezvous of that one and failed.

The probe is unreliable when 1,000 peers start together and saturate their machines: it gave 15 to 30% of them no chunks. That round took about 1.5 s longer than later ones.

## 1,000 peers on one machine, again

A round takes 38 to 60 s, which is no better than the 37 s of 8fd2764; the first takes 49 to 55 s instead of 73. The merge is no longer the slow part: the last owner has its sums 2.5 s after the seal. In a round of 38 s, the seal came after 7.6 s, the first model after 13, the median one after 22, and the last sync after 38. `dd` writes and syncs the same 20 GB in 16 to 17 s, so about 30 s is the floor unless the first 13 s shrink. Moving the votes' fsyncs would not help, because a vote needs the model's own fsync first.

Not tried: dropping the base model from the page cache after the gather, which might save reading 12 GB back, and fewer heartbeats along the columns.
