# Patches for a repeated merge

## Problem

A quantized chunk of the mean depends on every update. If a site fails before its upload has ended, or a late update overturns the predicted list, every merged chunk changes, and every member downloaded the model again. In workload J the gather overlaps the uploads for 30 s, so a failure near their end added 23 to 28 s, where the target is 5.

## Options

| Option | Time that a fault adds in J | Verdict |
|---|---|---|
| Repeat the gather | 23 to 28 s, measured | The previous design |
| Owners upload first, so that they are vulnerable for 10 s instead of 33 | 12 s at worst for an owner, and still 30 s for a medium site; computed | Not built. The merged chunks would start 10 s later in every round. [A weighted variant](fault-cost.md) was built later, and rejected. |
| Keep the failed update in the chunks that already have it | Only the detection | Not built. The model would no longer merge exactly the listed updates. |
| Send the removed update's share as a second, narrower difference | About 8 s, computed | Not built. The committed bytes would depend on when the fault happened. |
| Send each new chunk as a patch of the old one | [Measured](where-the-time-goes.md) | Chosen. It changes the transport alone. |

## Why a patch is small

The rounding noise of a merged chunk is seeded by the previous entry, and not by the list. So both merges round with the same noise, and a code moves only by the lost update's effect on the mean. The patch is the bytewise difference of the two encoded chunks, aligned at their ends, in a Huffman code.

Patch size divided by chunk size, for one chunk of 131,072 Gaussian steps:

| The lost update | `int8` | `int4` | `int2` |
|---|--:|--:|--:|
| The median of J's 65 uneven sites | 0.20 | 0.14 | 0.14 |
| The second largest of them | 0.42 | 0.19 | 0.21 |
| The largest, with 52% of the samples | 0.98 | 0.93 | 1.00 |
| One of 65 equal sites whose steps have a correlation of 0.3 | 0.30 | 0.16 | 0.17 |
| One of 65 equal, independent sites | 0.58 | 0.29 | 0.31 |
| One of 16 | 0.70 | 0.44 | 0.50 |
| One of 4 | 0.83 | 0.64 | 0.78 |

A patch is never noticeably larger than its chunk, so the owner does not compare the two. Losing the dominant site still costs a whole gather. `lossless` keeps no merged chunks, and gets no patches.

| Coder, one core | Size for the first row | Encoding, MB/s | Decoding, MB/s |
|---|--:|--:|--:|
| zlib, Huffman only | 0.20 | 190 | 330 |
| Zstandard, level 1 | 0.27 | 290 | 740 |
| Zstandard with a minimum match of 7 | 0.24 | 290 | 960 |

zlib needs no further dependency, and three threads outpace the model's SHA-256. An owner encodes each patch once and stores it, because 71 members ask for it.

## Rules

- A peer keeps one superseded merge, the one of which it holds the most chunks, until the round commits. Peers that chose differently exchange whole chunks.
- The new merge gets a new difference file. Overwriting the old one in place would save its space, but the chunks arrive in another order, and the writeback follows the end of the file. Without free space for two, the peer asks for whole chunks.
- That file has a unique name. The first version unlinked and recreated one name, and a cancelled job that ran late could have made a peer rename an empty file as its vote's evidence. This was found by reading, not by a test.
- A chunk is asked for as a patch only once. A wrong patch fails the chunk's digest, and the retry gets the chunk.

## What is left

The patched part passes through the decoder and SHA-256 again, at about 1,000 chunks per second on six cores, or 8 s for all of J's model. The heirs also need the failed owner's share of every update again, which takes 3.8 s on a link of 100 Mbit/s.
