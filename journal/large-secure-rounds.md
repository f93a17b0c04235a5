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

## Result

**The targets are missed, and the final code was not timed on K.** The only runs were after the first three changes, alternating with a build without the third, and all six reached their limit of 130 s. Seconds in one peer's log, for the three runs with all three changes:

| Phase | First round | Second round |
|---|---|---|
| From the previous commit to the end of the submission, including the trainer's step and its check of the model | | 27, 27, 27 |
| From there until the sums are saved | 27, 24, 26 | 17, 10, 17 |
| From there to the commit | 23, 21, 24 | Not finished, 23, 17 |

A second round thus took about a minute, longer than the 33 s of release 0.4.0, which computed everything once and was not run beside it. A peer used about 110 CPU seconds per round, four times the estimate, and on average two cores. That machine had neither a vector kernel for the noise nor native masks, and a contended release of the GIL costs it 65 microseconds. The later changes address those three causes.

The disk's peak on K was not measured again. By the buffers' sizes it is above 6 model sizes, against a target of 5: two models, up to three differences, the staged and the masked update, an owner's inputs and sums, and the sums' file. Serving the sums from that file would save 0.5, and staging a 16-bit update as its lossless delta perhaps as much. Neither was built.

**A wrong guess** was that CPU times on Zen 5 predict the other machine. After the first three changes they suggested 8 to 10 s.

## The third byte of a first round

A first scale comes from one update, and 16-bit codes leave room for a sum only 13 times as large. But a site announces its `sample_count` when its submission starts. If all have started, the leader extrapolates the first complete update as it does a previous round. A wrong prediction then shows within the spread of the submissions. If the sites submit at different times, as before a deadline with uneven links, the slowest link would pay for a second upload, so those rounds keep 24 bits.

## Downloads that overlap the uploads

Not built. A member's link carries two bytes per parameter in each direction during the scatter, as a site and as an owner, and one in each direction during the gather. With equal links both phases fill it, so an overlap could save only the 0.85 s between them on workload A.

- Gathering masked sums before the decision doubles the gather's bytes.
- Deciding the list before the uploads end lets one failed site lose the round: its self mask is then released, so its pair masks must not be.
