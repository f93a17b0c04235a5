# A round that froze a matrix hid its repeat

- **Found by** a model that fixed bug-repeated-matrix-beside-changed-tensors.md.
- **Symptom:** after a revert, one round trained only the second head. In the next round, three of four sites repeated their steps in the first head. That was merged, so two models gave the fourth site's step.
- **Cause:** the round between had changed the model hash, so the sites declared no earlier sum.
- **Fix:** `list_comparable_rounds` also follows a series of secure merges that all leave unchanged a matrix which the new update changes. The updates' summaries show that. Only a round with a sketch of the same key is added, so that an equal step length alone never counts as a repeat. Without a revert or an unrecoverable sum, no round is added.
- **Cost:** an update that changes a matrix which the last secure round froze needs the whole ledger, so a peer that still fetches old entries answers `catching_up`. If any model hash has recurred, it also reads the entries of the frozen rounds.
- **Still open:** a plain round that froze the matrix ends the series, because its entry has no summaries. So does a round that withholds the matrix and declares no earlier sum, as when only a new site trains it. A matrix can be withheld in every round, and looking further would then make each submission read all those entries. `test_rounds_in_which_only_a_new_site_trains_a_matrix_hide_no_repeat` is expected to fail.
- **Tests:** `test_round_that_freezes_a_matrix_hides_no_repeat` and the two tests after it in `tests/peer/test_repeated_matrices.py`.
