# An index that the sites changed differently became a mixture of theirs

**Found by** a model reading the code for the list of known bugs.

**Symptom.** Three sites each permuted an integer buffer in their own way. The committed tensor had the largest value of each element, or the mean in a secure round, and was no permutation.

**Cause.** Integers were merged element by element, and an owner sees only its chunks.

**Fix.** The index tensors change only if all sites that change them agree on all of them.

- A plain header has their digest. A list with two digests keeps them, and has another merge ID than its prediction, so the predicted mixture is never proposed. Partial sums are reused.
- A masked header only says that they changed. The final scale names those sites, and each adds a keyed hash of its digest for every other one, with opposite signs, to one lane of each run. The terms cancel only for equal digests, so all owners decide alike, and no payload changes its size.

| Rejected | Reason |
|---|---|
| A public digest in a secure round | A member could enumerate small tensors, such as a site's two class sizes. |
| Masked sums of the digests and their squares | One of three sites can solve them for the other two digests. |
| Never merging an index in a secure round | Sites that prune alike have a right result. |
| Taking tensors that only grow for counts | An index that starts from zeros also only grows. |

**Costs.** Dtype, shape and values do not tell counts from an index, so only the name does: counts under another name now stay as they are, with a warning. One deviating site stops a change of the index. A conflict costs a plain round its predicted merge, and any change by a majority costs a secure round a second upload. The ledger does not show the conflict of a secure round, so only the owners log it.

**Test.** `tests/peer/test_index_tensors.py`.
