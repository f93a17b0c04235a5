# Plain repeats of a layer exposed the bias step of a removed site

- **Found by** a model acting as tester of recent fixes. It is a regression of bug-plain-update-refused-for-an-untrained-matrix.md.
- **Symptom:** a site trained a layer's bias, but not its matrix. The study removed it, turned secure aggregation off and reverted. The other sites' plain repeats of that layer were merged, and two models gave the removed site's bias step with a relative error of 2e-6.
- **Cause:** `list_repeated_matrix_contributors` counted only the sites that had trained the repeated matrix, although vectors repeat with it.
- **Fix:** it also counts every site that changed a float vector.
- **Rejected without a trial:** counting only the vectors of the matrix's layer. The vectors of an adjacent normalization layer can repeat too, under another prefix.
- **Cost:** vectors have no digests, so the repeat of a matrix that the removed site froze is refused even if none of that site's vectors repeats. That includes most models with biases. `test_plain_repeat_of_a_matrix_with_new_vectors_needs_no_consent_of_a_site_that_froze_it` is an expected failure.
- **Test:** `test_plain_repeat_of_a_matrix_needs_the_consent_of_a_site_that_changed_a_vector`
