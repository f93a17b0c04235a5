# Lossy encodings left newly pruned weights near zero

- **Found by** a model acting as tester of the encodings.
- **Symptom:** every site set half of a matrix to zero, and the merged model had rounding errors there. Applying the mask again did not help, because the remainder is below its block's step.
- **Cause:** an update encodes its difference from the base, and nothing marks a zero.
- **Fix:** in format 6, a chunk can start with a bitmap of its new zeros (`merge/codecs/pruning.py`). The owners AND the bitmaps, and the decoder writes the zeros.
- **Tests:** `tests/merge/test_pruning.py` and `tests/peer/test_pruned_weights.py`.
- **Costs:** a site scans its matrices for zeros, which took 20 ms for 268 MB beside 53 ms for one of the two runs of `int8`. A chunk with zeros leaves the batch encoder, and took 138 ms for that size, also in later rounds. A pruning round sends up to one more bit per element.

## Options

| Option | Result |
|---|---|
| A third bitmap in the flags of `constraints.py` | Rejected without a prototype: every chunk of every round would pay for it in three C kernels. |
| Send a pruned chunk as its lossless delta | Rejected without a prototype: that takes several times the bytes, and the owners quantize it anyway. |
| Count every 16-bit zero | Rejected by an estimate: training in bfloat16 cancels about one value in 100,000 exactly, so nearly every chunk would leave the batch kernels. A block needs two. |

## Open

- **Secure rounds.** The owners see only a sum, so a flag for each element needs a lane for each, like that for [unchanged elements](bug-rounding-changes-signs-and-constants.md). A narrow one would also count the sites that prune each element.
- **A 16-bit weight that is pruned alone in its block** of 128 still arrives near zero.
