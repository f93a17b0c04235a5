# A plain update could unmask one matrix of a removed site's update

- **Found by** a model that fixed bug-matrix-repeated-from-a-plain-round.md.
- **Symptom:** a study removed a site, turned secure aggregation off and reverted. A peer accepted a plain update that repeated one matrix of its masked one. Such repeats can be subtracted from the earlier sum.
- **Cause:** the check for consent compared only whole updates.
- **Fix:** `list_repeated_matrix_contributors` compares the update's `matrix_digests` with the site's earlier sketch, and a match needs the same consent.
- **Limit:** a plain round withholds no matrix, so with every site's consent the repeat is merged. A merge after the revert ends the comparison, as it does for a whole plain update.
- **Test:** `test_plain_update_that_repeats_one_masked_matrix_needs_the_consent_of_a_removed_site`
