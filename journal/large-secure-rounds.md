# Secure rounds of a large model

## Problem

On workload K, four sites with 2.15 GB of bfloat16, release 0.4.0 blocked the trainers for 61 s in the first secure round and 33 s later. The targets are 10 and 8 s. Since then every encoding and sum is computed twice ([checked-merges.md](checked-merges.md)).

CPU times below are from a Zen 5 with AVX-512 that was shared with other work, which made some runs up to twice as slow. Wall times are from an idle older EPYC with 32 virtual cores and only AVX2, about half as fast per core.

## Roofline

CPU seconds per site and steady round on Zen 5. The rows are estimates from each primitive's rate.

| Work | Seconds |
|---|---|
| SHA-256 of the update and of the model, each in one thread | 3 |
| Comparing, dithering, rotating and packing, twice | 6 |
| The sketch and its CRC | 1 |
| About 13 BLAKE3 passes over one model size: the checks' digests, and every chunk that is stored or loaded | 5 |
| Masks | 0.5 |
| TLS for 2.9 GB in each direction | 4 |
| Copies to and from the page cache | 4 |
| Summing, unmasking and encoding a quarter of the model, twice; decoding all of it | 5 |
| Total | 28 |

With eight cores per site that is 3.5 s on Zen 5, and 7 s on the older machine. The phases also are in series: nothing is unmasked before the last update is complete and 4.3 GB of masked sums are synced, which takes that machine's disk about 4.7 s, partly beside the uploads.

## What each change gained

| Change | Gain by itself |
|---|---|
| The dither of 16-bit matrices comes from BLAKE3 instead of SHAKE-128, and is added in the encoding kernel. Row flags and signs come from one native comparison. | Encoding bfloat16 fell from 26.5 to 4.1 ns per element. SHAKE-128 alone gave 0.34 GB/s, or 12 ns. |
| The rotation back and the rounding to the dtype are one kernel | From 13.8 to about 11 ns, under more load; the rest is the merged chunk's encoding. The first version gained almost nothing, because the compiler did not vectorize its conditions. |
| The first round has 16-bit codes if all sites submit at once, and groups of up to five do not store their pair masks | On K, a first round's sums were saved 24, 26 and 27 s after a site's submission, against 43 and 64 s. The two were not separated. |
| The kernel expands the noise itself, and checksums and sums run without the GIL | None in CPU time on Zen 5, where the `blake3` package has a vector kernel for that. It is meant for CPUs without AVX-512. |
| Masks with AES-NI, for CPUs without AVX-512 | 3.3 to 4.2 GB/s per mask on Zen 5, against 11.6 with VAES, and one call per batch instead of two per mask and chunk |
| An owner unmasks, decodes and hashes a batch at once | Not timed alone |
| A sketch's samples are added natively, with the same result | 1.5 to 1.2 ns per element, most of which is the CRC |
| The kernels convert 16-bit values and bytes in loops of their own, in tiles | Compiled for AVX2: decoding 4.9 to 2.9 ns per element, and encoding 4.3 to 3.6. Tiles alone gained nothing. |
| Explicit vectors for the noise | Within the variation between runs, and removed |

## The first result

The only runs of that version were after the first three changes, alternating with a build without the third, and all six reached their limit of 130 s. Seconds in one peer's log, for the three runs with all three changes:

| Phase | First round | Second round |
|---|---|---|
| From the previous commit to the end of the submission, including the trainer's step and its check of the model | | 27, 27, 27 |
| From there until the sums are saved | 27, 24, 26 | 17, 10, 17 |
| From there to the commit | 23, 21, 24 | Not finished, 23, 17 |

A second round thus took about a minute, longer than the 33 s of release 0.4.0, which computed everything once and was not run beside it. A peer used about 110 CPU seconds per round, four times the estimate, and on average two cores. That machine had neither a vector kernel for the noise nor native masks, and a contended release of the GIL costs it 65 microseconds. The later changes address those three causes.

The disk's peak on K was not measured again. By the buffers' sizes it is above 6 model sizes, against a target of 5: two models, up to three differences, the staged and the masked update, an owner's inputs and sums, and the sums' file. Serving the sums from that file would save 0.5, and staging a 16-bit update as its lossless delta perhaps as much. Neither was built.

**A wrong guess** was that CPU times on Zen 5 predict the other machine. After the first three changes they suggested 8 to 10 s.

## One native call per payload

A profile of 280 MB on Zen 5 had the GIL held in 31% of the time, and the dithered encoding as the largest kernel. Nanoseconds per element below are the best of 40 or more calls on one chunk, compiled for AVX2, on the shared Zen 5 unless stated. Every merged model kept its bits.

| Change | Gain by itself |
|---|---|
| The dither's clamp is an integer minimum after the rounding, in tiles of 128 | 1.4 to 0.6 ns. With codes that replace the floats in place, a run's encoding fell from 5.0 to 3.2. |
| The rotation back converts its 64-bit sums through a double's bits, because AVX2 has no such instruction, and has tiles of 128 | 5.9 to 2.2 ns |
| The noise in explicit AVX2, with shuffles for two rotations and for the transposition | 1.22 to 0.89 ns on the idle AVX2 machine, and 1.40 to 1.25 on Zen 5. The earlier attempt was judged on Zen 5 alone. |
| One kernel compares, rotates, flags and packs a chunk. An owner sums and encodes in batches, and the gather measures the base's norm in its batch. | Not timed alone. With the first two rows and the larger batches of plain rounds, 280 MB on four shared cores fell from 8.4 to 10.0 s to 5.3 to 7.1 s. |
| The two runs compare their payloads, and the dither's digest is also the staged chunk's | Three of about 18 BLAKE3 passes, by count |
| A payload above the memory budget uses none of it | By the budget, 0.3 model sizes on K. The peer's peak was then 0.29. |
| Radix 8 in the Hadamard transform | 0.56 to 0.43 ns on the AVX2 machine, or 1% of a round's CPU time. Not adopted. |

## The disk is the limit

**A wrong guess** was that the GIL still bounded K. With all of the above but the noise, three runs on the AVX2 machine blocked for 62, 51 and 66 s in the first round, and 45, 46 and 48 s in the second. The submissions ended after 10 to 11 s, and the GIL was held for 4.6 s of the first 22. For most of the rest the cores were idle, while the disk wrote 0.3 to 0.95 GB/s.

| Written by four sites per round, GB | Before | Now | Must reach the disk |
|---|--:|--:|---|
| The staged updates | 8.6 | About 2.6 | No |
| The masked updates | 8.6 | 2.1, and the chunks that wait for a request | No |
| The owners' inputs | 6.4 | 6.4 | No |
| The masked sums and their copies | 4.3 | 4.3 | Before the decision |
| The model | 8.6 | 8.6 | Before the vote |
| The kept differences | About 2.6 | About 2.6 | After 30 s, because they stay for three rounds |

The kernel starts to write at a tenth of the free memory, which is about 10 GB there, and takes the oldest files first. So each `fsync` waited behind temporary chunks. The two synced rows alone take 14 s at 0.9 GB/s and 29 s at the 0.44 GB/s that this disk sustains, and the model's 8.6 GB cannot start before the last update has ended. **The target of 8 s is below that machine's roofline.**

| Option | Decision |
|---|---|
| Keep the temporary chunks in memory | No: 2.75 model sizes, against a target of 0.3 |
| Mask only a window ahead of the requests | Not built. Every chunk beyond the window would be encoded twice. |
| Free a masked chunk once it is sent, and mask it again for a successor | Built. On a fast link the file stays small, and on a slow one the disk has time. |
| Stage the update as its lossless delta | Built above 1 GiB. It costs an encoding per chunk, and a decoding in a first round. |
| Free an input once it is added | No. If a site then fails before the decision, all others would upload again. |
| Free the inputs at the decision, and close their file | Built. The kernel then drops their pages unwritten. |
| Serve the sums from their synced file | Built; it removes 0.5 model sizes from the scratch file. |

## Result

K on another AVX2 machine, with all changes. The three built rows above were not timed separately. Release 0.4.0 ran once, between the second and the third run, with an equivalent script. It had taken 61 and 33 s on an earlier machine. On the machine of the previous section, it did not finish two rounds in 170 s, setup included.

| Version | First round | Second round | Peer's memory, models | Disk, models |
|---|--:|--:|--:|--:|
| 0.4.0, without the checks | 110 | 73 | 0.65 | 7.4 |
| Before the changes for the disk, on the other machine | 62, 51, 66 | 45, 46, 48 | 0.29 | 6.4 |
| All changes | 34, 26, 35 | 24, 29, 36 | 0.29, 0.31, 0.30 | 4.95, 4.96, 4.98 |
| Target | 10 | 8 | 0.3 | 5 |

| Seconds into the second round, at the last site | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Submitted | 10.9 | 9.6 | 10.3 |
| The sums are synced | 11.8 | 11.2 | 11.2 |
| Gathered | 18.6 | 17.8 | 18.5 |
| The model is synced | 22.9 | 27.9 | 33.5 |

**The targets for the time are missed.** The first 18 s are CPU time, of which a peer uses 67 to 72 s per round, and the rest is the model's `fsync`. The disk's peak holds on loopback only: a slow link keeps up to 0.75 model sizes more of masked chunks, and a larger step has a larger delta.

Not tried: a vote on the `int8` difference of a 16-bit model, which exceeds `MAX_STORED_DIFFERENCE_FRACTION`. It would take the model's `fsync` out of a round that follows a long training, but K's next round would wait for it.

## The third byte of a first round

A first scale comes from one update, and 16-bit codes leave room for a sum only 13 times as large. But a site announces its `sample_count` when its submission starts. If all have started, the leader extrapolates the first complete update as it does a previous round. A wrong prediction then shows within the spread of the submissions. If the sites submit at different times, as before a deadline with uneven links, the slowest link would pay for a second upload, so those rounds keep 24 bits.

## Downloads that overlap the uploads

Not built. A member's link carries two bytes per parameter in each direction during the scatter, as a site and as an owner, and one in each direction during the gather. With equal links both phases fill it, so an overlap could save only the 0.85 s between them on workload A.

On one machine, `close_round --peers 10 --link-mbit 20 --secure-aggregation` committed after 7.3 to 7.5 s and a first round after 8.0. Each link carries about 15.7 MB each way, which takes 6.6 s. From the last saved sum to the median owner's last merged chunk took 0.2 s, and no overlap can save more than that. On A the same bytes, with the copies, take 5.1 s at 120 MB/s, so the target of 5.5 s leaves 0.4 s for the first chunk, the slowest connection and five round trips.

- Requesting the seeds and the merged chunks before the decision, for the holders to answer after it, saves about one round trip, or 1% of A.
- Deciding parts of the model one after the other leaves a failed site in some parts only. Adding those again without it would reveal its update there.
- Gathering masked sums before the decision doubles the gather's bytes.
- Deciding the list before the uploads end lets one failed site lose the round: its self mask is then released, so its pair masks must not be.
