# A round that froze a matrix hid its repeat

- **Found by** a model that fixed bug-repeated-matrix-beside-changed-tensors.md.
- **Symptom:** after a revert, one round trained only the second head. In the next round, three of four sites repeated their steps in the first head. That was merged, so two models gave the fourth site's step.
- **Cause:** the round between had changed the model hash, so the sites declared no earlier sum.
- **Fix:** `list_comparable_rounds` also follows a series of secure merges that all leave unchanged a matrix which the new update changes. The updates' summaries show that. Only a round with a sketch of the same key is added, so that an equal step length alone never counts as a repeat. Without a revert or an unrecoverable sum, no round is added.
- **Cost:** an update that changes a matrix which the last secure round froze needs the whole ledger, so a peer that still fetches old entries answers `catching_up`. If any model hash has recurred, it also reads the entries of the frozen rounds.
- **Tests:** `test_round_that_freezes_a_matrix_hides_no_repeat` and the other tests with `no_repeat` in `tests/peer/test_repeated_matrices.py`.

## Two further cases

| The rounds between | Fix | Cost |
|---|---|---|
| Only a new site trained the matrix, so no header declared an earlier sum, and the next round skipped the search | A site also searches if the last list withheld the matrix and had no step of that site in it | That submission needs the whole ledger, and may read the entries of all those rounds. A site that trains the matrix in every round reads none. |
| A plain round froze it, and its entry has no summaries | The search continues across plain merges | It may read every adjacent plain entry, as when secure aggregation is turned on again |

See bug-gaps-in-the-comparison-with-plain-matrices.md and bug-search-for-earlier-sums-misses-deadlines.md for later changes of this search.
