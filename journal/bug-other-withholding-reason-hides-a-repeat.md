# A round that withheld a matrix for another reason hid its repeat

- **Found by** a model acting as tester of secure aggregation.
- **Symptom:** one round withheld a head as `repeated_update`, and the next as `too_few_sites`. The third merged the repeats, and gave an absent site's step to 1.8%.
- **Cause:** only the reason `repeated_update` kept the earlier sums comparable.
- **Fix:** a matrix that is withheld for any reason counts like a frozen one (bug-frozen-matrix-hides-a-repeat.md). An earlier round is added only if it has summed that matrix.
- **Cost:** while such a matrix stays withheld after a revert, each submission reads the entries since the revert.
- **Test:** `test_round_that_withholds_a_matrix_of_too_few_sites_hides_no_repeat`
