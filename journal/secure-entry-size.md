# The size of a secure entry

## Problem

With five members and 20,000 small tensors, half of them matrices, each secure round added 591 KB to a site's database. An entry has each update's header twice, in its decision and in its list, and the scale once.

| Part | Bytes before |
|---|---|
| A header's `sketch` | 4 per matrix. It is encrypted, so it does not compress. |
| The scale | 9 per segment and vector |
| A header's `amplitudes` | Below 1 per tensor |

## Options

| Option | Result |
|---|---|
| Pool adjacent tensors into a fixed number of units, each with one amplitude and one step | Rejected. The contribution rule and the error bound would hold per unit, so an expert that one site trains would hide in its neighbors' figures and be exposed in the sum. |
| Keep the amplitudes in a file, and only their hash in the entry | Not built. It would make the size constant. Voters need the amplitudes before the decision, the next leader for its prediction, and the rules for repeats long afterward, so that file would need the ledger's own replication. |
| At most 1,024 digests in a sketch | Chosen. Above that, a repeated matrix is recognized only if its neighbors repeat too or are unchanged. |
| Round the steps to 5 significant bits, and those of vectors to a power of two, and compress a long scale | Chosen. A step is rounded down, which costs at most 6% of the headroom and no accuracy. |

Together they reduced the same round to 51 KB; they were not measured separately. A later run, with the other changes of format 5, gave 63 KB. The amplitudes and the compressed scale still grow with the tensor count, because the promises are per tensor.
