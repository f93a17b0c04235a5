# A repeated matrix was merged if other tensors differed

**Found by** a model acting as tester of secure aggregation. In each case one site was absent after a revert, and two models gave its step in a matrix to about 2%.

| Symptom | Cause | Fix |
|---|---|---|
| The sites repeated one head bit for bit, while dropout changed the other | A site compared only its whole update | The sketch has a digest of each matrix's sample, and `EarlierSum.repeated_matrices` feeds the rule for each matrix |
| A head that one round withheld as `repeated_update` was merged by the next | The other head had changed the model hash | `list_comparable_rounds` follows such merges in both directions |
| A round changed only BatchNorm statistics, and the next one repeated the matrices | The same | The same |

**Cost.** A masked header has 4 more bytes for each matrix. A matrix whose step does not depend on the seed is withheld, with a warning, until the earlier sites and weights return or its steps change, because only a refused sum is reweighted. Meanwhile each submission reads the entries since the revert. The round after one of only statistics needs the whole ledger, like the round after a revert.

**Still open.** A single matrix that repeats only up to rounding is not recognized. A full sketch would take 128 bytes for each matrix, and one or two sums would often take similar steps for repeats, and withhold layers of ordinary training. For a matrix that keeps its base values for another reason, see bug-frozen-matrix-hides-a-repeat.md.

**Failed attempt.** A prototype kept all 32 sums of each matrix, with the threshold of a whole update, and passed the expected failure. But it stopped a layer of reseeded trainers. Four real peers trained two linear heads with SGD, one of them with dropout. After a revert, one site was absent, and the others took a new seed in each round. The new batch order moved the first head's step by only 0.05%, so all six rounds withheld it; the current code merges all six. Its base never changes while it is withheld, so reseeding is no remedy. Such a step is a true near repeat, and a better estimate cannot help. A fix also needs other weights after a withheld matrix, and a spare site for them.

**Tests.** `tests/peer/test_repeated_matrices.py`.
