# A round that withholds a matrix ends the check of consent (open)

- **Found by** a model acting as tester of secure aggregation.
- **Symptom:** a study removed a site and reverted a secure round. The next round withheld a head as `repeated_update`, and the others turned secure aggregation off. Their plain repeats were accepted, and the models gave the removed site's step to within 1.3%.
- **Cause:** the merge of the other tensors changes the model hash. For a plain update, neither `list_comparable_rounds` nor `_may_stream` crosses a merge.
- **Not attempted:** both must cross the merges that keep a matrix, and `_may_stream` has only the model hashes. That changes when plain updates are streamed.
- **Expected failure:** `test_plain_repeat_of_a_withheld_matrix_needs_the_consent_of_a_removed_site`
