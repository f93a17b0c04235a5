# What a fault costs in workload J

## Problem

In J, a killed owner or a paused leader adds 7 to 14 s to the commit, and the target is 5. [The first table](where-the-time-goes.md#what-stands-in-the-way) blamed the detection, the slow sites' second upload, and the second decoding and hash. **The target is still missed.** One change was built and rejected, and a second was rejected by its sizes. J itself was not run again.

## Method

35315404 ran real peers on six cores of a shared AMD EPYC, whose disk other jobs kept busy. M is one `int8` update. Every run passed the benchmark's checks, and inclusion was 100%.

```sh
python -m benchmarks.close_round --peers 20 --parameters 10000000 --compression int8 --link-mbit 7x60,11x18,2x12 \
    --interval 42 --rounds 3 --fault 2:kill:owner --fault 3:pause:leader --fault-delay-seconds 3.3 --seed 0
```

As in J, a third of the sites own all chunks, an owner's uplink carries 3.8 M, and the commit needs medium links with 30% of the fast rate. That uplink needs 5.2 s here, and 34 s in J. The detection does not shrink with the model, and a second upload is a seventh of an update instead of a 24th. So both weigh more than in J.

## The table

Seeds 0, 1 and 2. The fault came 3.3 s after the last submission began, which was near the end of the victim's upload. The first run shared its cores with tests.

| Seconds | No fault | Killed owner | Paused leader |
|---|---|---|---|
| **Commit,** from the last submission | 6.6, 6.0, 6.0 | 9.0, 7.3, 8.3 | 9.0, 8.8, 8.8 |
| From the fault to the new plan: detection | | 0.1, 0.2, 0.2 | 2.2, 2.3, 2.3 |
| From there to the end of the uploads, with the second one | | 2.2, 1.7, 1.4 | 1.3, 1.2, 1.2 |
| From there to the end of the owners' merges | 0.1, 0.1, 0.4 | 0.1, 0.0, 0.2 | 0.0, 0.3, 0.2 |
| From there to the commit: the rest of the gather | 1.7, 1.4, 0.8 | 3.1, 2.1, 3.3 | 2.2, 1.9, 1.9 |
| The median site's further bytes, in M | | 0.36, 0.19, 0.35 | 0.29, 0.27, 0.25 |
| Those bytes on a medium link | | 1.6, 0.9, 1.6 | 1.3, 1.2, 1.1 |
| The median peer's CPU seconds | 1.2, 1.2, 1.2 | 1.7, 1.5, 1.6 | 1.5, 1.8, 1.6 |

Seed 2, with the seconds at which half, 90% and all of the sites had finished:

| | No fault | Killed owner | Paused leader |
|---|---|---|---|
| Uploaded | 3.6, 4.4, 4.9 | 4.7, 4.8, 4.9 | 6.4, 6.6, 6.7 |
| Merged | 4.3, 5.2, 5.2 | 4.8, 5.0, 5.0 | 6.7, 6.9, 6.9 |
| Gathered and hashed | 5.9, 6.1, 8.9 | 8.2, 10.2, 10.3 | 8.7, 9.4, 12.2 |
| Bound by the link: fast, medium, slow sites | 77, 61, 91% | 77, 60, 96% | 48, 36, 73% |
| Bound by the cores: fast sites | 0% | 6% | 5% |

The slow links were last. The disk's counters belong to the whole machine, so the remaining time cannot be divided into disk and waiting.

**The patches' bytes explain about 70% of what a kill adds.** They are the largest part that grows with the model.

A larger model shows the processor's part. Four sites had 600 MB, links of 1,000 Mbit/s and no deadlines, and an owner was killed after 2.2 s. Three such rounds committed after 4.2, 4.0 and 4.2 s, against 3.1 s in one steady round. The median peer used 1.5 to 2.1 more CPU seconds, for a second merge of a third of the model and for its second gather. It received 0.5 to 1.0 M more, which takes 0.6 to 1.2 s. So the bytes account for most of the added time there too.

**Wrong guess: decoding and hashing are the largest part.** A patch takes 0.40 to 0.51 ms to apply, which is 3.8 CPU seconds for J's 8,400 chunks. [The native gather](native-merge-and-gather.md) needs another 1.8 s to decode them, and 2.5 s for the sequential SHA-256. On six cores of this machine the hash would bound that at 2.5 s. The earlier 8 s were measured on slower machines, before the native gather.

## Attempt 1: owners pull each other's updates first

A failed owner whose upload and input backups have arrived keeps its update, and nothing is gathered twice. But owners pull all sites at the same rate, so a fast site's upload lasts as long as a medium one's. `experiments/owner-uploads-first.patch` gives the other owners' updates four times the requests, by stride scheduling. It changes no message, and has simulator tests.

Four clusters shared the cores, with their deadlines 10.5 s apart, so the two versions alternated round by round. At 2.1 s the fault comes near the end of the shorter upload, which is the new worst moment.

| Commit in seconds; * means that the victim's update was merged | 35315404 | With the patch |
|---|---|---|
| Killed owner at 3.3 s | 9.0, 7.3, 8.3 | 8.0, 6.3*, 6.2* |
| Paused leader at 3.3 s | 9.0, 8.8, 8.8 | 7.9, 8.8, 7.9 |
| Killed owner at 2.1 s | 7.5, 6.9, 7.6 | 7.8, 6.7, 7.7 |
| Paused leader at 2.1 s | 8.1, 8.8, 8.2 | 7.5, 7.9, 7.5 |
| Killed owner; paused leader at 4.2 s, one run | 6.1*; 7.3* | 6.0*; 7.5* |
| No fault, first round of those six runs | 6.6, 6.0, 6.0, 6.0, 6.0, 6.0 | 6.3, 6.3, 6.4, 6.3, 6.1, 6.4 |
| No fault, second round, one run | 5.9 | 6.0 |
| The median owner's upload ends, first rounds | 3.7 to 4.6 | 2.4 to 3.0 |
| The median medium site's upload ends, first rounds | 3.2 to 4.0 | 4.7 to 5.6 |
| How long a medium site submits before the last one, later rounds of five runs | 1.6 to 2.9 | 2.7 to 3.6 |

**It is not adopted.** It saves about 1 s if an owner fails late in its upload, and costs the medium sites about as much training time in every round. The owners' downlinks are full, so the medium sites' uploads slow down. Those sites measure that, and stop training about 1.2 s earlier. At J's scale, that would take about 8 s from 40 sites in each round.

- In the simulator, the worst of five fault times fell from 5.4 to 3.9 s after the deadline for a kill, and from 5.8 to 5.0 s for a pause. The round without a fault rose from 1.25 to 1.48 s.
- A weight of 16 ended the owners' uploads only 0.2 s earlier than one of 4.
- With `close_early`, simulated rounds took 5 to 10% longer, so the patch leaves those studies out.

## Attempt 2: smaller patches

One chunk of Gaussian steps was merged with J's sample counts of seed 0. The prototype predicts each code from the old one, the two steps of its block and the change of the total weight. It codes small residuals in pairs, which avoids Huffman's minimum of one bit.

| Patch size divided by chunk size, for the lost update of | Today | The prototype, without the steps' bytes | Entropy of its residuals |
|---|--:|--:|--:|
| Site 0, the benchmark's usual victim | 0.32 | 0.30 | 0.30 |
| Site 1 | 0.28 | 0.24 | 0.24 |
| The median site | 0.20 | 0.15 | 0.15 |
| One of 65 equal sites | 0.58 | 0.57 | 0.57 |

Most of a patch is the lost update's own information. The gain is 0.3 s for J's victim, and peers of 0.5.0 would need today's format beside the new one. It was not built into the peer.

## The roofline for J

These figures are computed. A fault comes 28 s after the victim's submission, when an estimated 60% of the model is gathered. With patches of 0.32, every member receives 0.19 M more.

| Resource | Added work | Seconds |
|---|---|--:|
| Detection, measured on the machines | A kill; a pause, during which no chunk can be merged | 0.6; 3.0 |
| **An owner's uplink,** which already bounds the round | 0.54 M of patches, and 0.07 M for the inherited chunks and its second upload, at 125 MB/s | **5.5** |
| A medium site's downlink | 0.19 M at 37.5 MB/s; it has 4 s to spare | 5.7 |
| A slow site's uplink | A 24th of its update | 3.8 |
| An owner's downlink | 0.19 M, and 0.11 M of inherited inputs | 2.7 |
| A member's cores | 5 CPU seconds, of which the SHA-256 is sequential | 1.5 |

The last five overlap, and follow the detection. **So a kill adds at least 6.1 s, and a pause 8.5 s.** The measured 7 to 10 s and 14 s are 1.15 to 1.65 times that. For a victim with the median sample count, the limits are 4.3 and 6.7 s. The owners' second merge is not counted, because it was not measured at J's size on healthy machines.

## What stands in the way

- **The model is the mean of exactly the listed updates.** A lost update changes every gathered chunk, and the patches of J's victim are within 7% of the prototype's entropy. Keeping the update in the chunks that have it would remove the second gather, but changes what an entry means, and so needs a new ledger format.
- **The owners' links are full in both directions.** Ending their uploads sooner takes the time from the other sites in every round.
- **A pause takes 3 s to detect.** [A shorter silence](failure-detector.md) would take busy connections for failures. That leaves 2 s of the target for patches that need 5.
