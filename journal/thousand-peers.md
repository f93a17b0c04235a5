# 1,000 peers: fewer messages, encodings and signatures

## Problem

`close_round --peers 1000 --parameters 1000000 --compression int8` committed after 18 s on one machine with 32 cores, at 0.75 CPU seconds per peer. The targets are 4.5 s and 0.2. The machine is saturated, so the commit time is about 31 times the CPU time that a peer uses before the commit. **The targets are still missed.**

## Roofline

4.5 s leave 0.144 CPU seconds per site until the commit, and the benchmark's trainer takes 0.02 of them. These are one peer's costs in 0.4.0. The interpreter's are from a sampling profile of 128 real peers on 4 cores, and from one of 1,000 simulated peers for the parts that grow with the member count.

| Work | Count | Milliseconds | Least possible |
|---|---|---|---|
| Update signatures | 1,000 | 50 on an idle core, about 100 on a saturated one | 0, if others vouch for them |
| Vote signatures, after the commit | 501 | 25 to 50 | The same |
| Canonical encodings of the update list | 6 | 66 | 10 for one |
| Requests for chunks, made and served | 152 | Not separated | 16 with eight owners |
| Work per chunk: submit, store, sum, decode, hash | 245 chunks | 120 | About 15 for the bytes |
| Steps, ticks and heartbeats | | 80 in a round of 10 s | Proportional to the round's duration |

The last row feeds back: a longer round has more heartbeats, which lengthen it.

## Result

Three alternating runs on an idle machine, two rounds each, all checks passed. The candidate has the first five changes below, but not yet the [checked merges](checked-merges.md).

| Second round | 8517006 | With the changes |
|---|---|---|
| Commit, seconds | 18.2, 18.8, 20.6 | 9.2, 8.5, 10.7 |
| Last adoption | 23.9, 21.7, 23.9 | 13.2, 12.8, 14.3 |
| Median CPU seconds per peer | 0.76, 0.71, 0.75 | 0.42, 0.41, 0.46 |
| From the proposal to the certificate | 8.2, 7.4, 7.3 | 2.4, 1.3, 2.7 |
| First round's commit | 24.9, 19.7, 21.1 | 13.6, 12.8, 8.9 |
| Busiest peer's model sizes sent | 7.1 to 7.4 | 7.4 |

A second comparison, of e6488674, includes the checked merges, the native constraints and the last change. The host withheld much CPU time in the first run of the candidate and the second of 8517006.

| Second round | 8517006 | e6488674 |
|---|---|---|
| Commit, seconds | 17.0, 23.2, 18.2 | 16.1, 8.9, 9.0 |
| Median CPU seconds per peer | 0.76, 0.92, 0.69 | 0.59, 0.39, 0.41 |
| Busiest peer's model sizes sent | 7.2 to 7.4 | 4.7 |

One run of 200 peers with 400 kB, deadlines of 12 s and 5% stragglers kept an inclusion of 100% in all six rounds. It committed after 0.3 s with a killed owner, 1.0 s with a killed leader and 2.2 s with 30% paused. With 132 peers on an overloaded machine, inclusion fell to 72%, and no earlier commit was run beside it.

## The changes

A comparison at this size takes 17 minutes, so the changes were timed only together. The gains by themselves are from the profiles and from counts.

| Change | Gain by itself |
|---|---|
| A small update has a quarter of the owners, in the same columns of every group. A combiner takes four chunks at once. | 17 requests per peer in the simulator at 256 members, where every site otherwise makes 60 for the scatter and the gather alone. Each owner receives four times as much, so the leader does this only if that takes at most 50 ms on the median link. |
| An announcement goes at once only to the owners, and a new model or result waits for the periodic heartbeat. | 8 instead of 90 messages per peer and round |
| Two members attest each group's signatures (`protocol/attestations.py`). | A voter verifies 64 instead of 1,000 signatures. |
| The encoding of a long tuple of records is cached by identity, and a certificate's signed value is encoded once. | Four of the six encodings, about 45 ms, and 3 ms |
| Small chunks share a scratch extent, groups with equal weights share their assignment, and progress is counted without a generator per chunk. | The three took 7, 8 and 7 ms. |
| A relay that is also a destination gets one copy of a multicast instead of two. | The leader sends 4.7 instead of 7.4 model sizes. |

## Signatures

| Option | Verdict |
|---|---|
| Each voter verifies a random sample | Built earlier and [removed](bug-voters-skip-signatures.md): the voters that find an invalid signature are no majority, so it is committed, and `verify` then fails for good. |
| A certificate must cover every slice with two voters | Rejected. A majority could accept an invalid value, which phase 1 would then have to propose again. |
| Batch verification | Rejected. No maintained Python library has it, so it means our own curve arithmetic. |
| Each member's column neighbors vouch for their groups | Rejected: 31 more messages per peer, each way. |
| The directive carries two attestations per group | Chosen. It adds no message type, and changes no quorum. An invalid signature needs two faulty members of one group. |

The leader does not wait for attestations. If a predicted merge has finished before the seal, the proposal overtakes them, and each voter verifies everything, which takes 50 ms on a machine of its own. A secure round's list is always verified in full.

## Wrong guesses

- **The leader's extra traffic came from peers that fetched the entry.** Nobody fetched it. Every link carried the sealed list twice.
- **The model was verified again for the trainer.** Those 12 ms were the periodic scrub.
- **A profile of 1,000 real peers is possible beside other work.** They did not finish starting in four minutes. A start takes about 3 CPU seconds per peer under that load, a third of it in TLS handshakes.

## Not done

- Larger chunks for small models would remove three quarters of the work per chunk. The chunk size is part of the ledger format and of the merge's specification, and a model of 20 MB would gain nothing.
- The leader reviews all members after each new update, at most every 25 ms. In the simulator that was 1.0 of its 2.6 CPU seconds.
- The run on 20 machines was not repeated.
