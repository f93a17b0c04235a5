# An upgrade inside a secure round stopped all merges of three sites (open)

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** three sites of 0.2.0 stopped after a round's list was decided. After the upgrade, 12 rounds excluded their new steps as `repeated_update`, and the warning said that the trainers repeated their weights.
- **Cause:** the interrupted round keeps its base model. Its headers have no sketch, so a step of the same length counts as a near repeat.
- **No safe fix:** `sum_unrecoverable` does not show that nobody learned the sum. The owners unmask it before the commit, and the ledger has no record of whether they did. So it must count as revealed, and the argument of bug-deviation-without-sketches.md applies: the records fit a near repeat as well as a new step. If two of three sites nearly repeat theirs, a merge at equal weights reveals the third one's change, and other weights leave a sum of two.
- **Changed:** the warning says that only the length may repeat, and the changelog has the upgrade step.
- **Expected failure:** `test_three_sites_merge_new_steps_of_the_same_length_after_an_interrupted_round`
