# An attenuated matrix counted as a contributor of a difference

- **Found by** a model acting as tester of the weight limits.
- **Symptom:** one matrix of one of five secure sites diverged by a factor of 100, before and after a revert. After it, two sites repeated their updates, and one trained nothing. The fifth site computed the latter's other matrix from the two models, with an error of 2.8%. Under `clipped_mean` and a factor of 300, the error was 2.0% in formats 5 and 6. Without the divergence, it was 140%.
- **Cause:** the difference had three contributors by the unweighted norms, but one of them was divided by 64.
- **Fix:** in format 6, the rule for each matrix runs a second time without the [attenuated changes](../spec/merge.md#weight-limits). A voter has no earlier entries, so a header declares the earlier sum's `unattenuated_counts`.
- **Test:** `test_attenuated_matrix_hides_no_other_site_in_a_difference` in `tests/peer/test_update_weights.py`.
- **Cost:** one more number for each matrix in a header, only if the earlier sum had an attenuated change.
- **Open** for `clipped_mean` in format 5, with an expected failure in the same file. Release 0.5.0 would drop the new field, and then refuse the signature.

## Rejected without a prototype

Omitting the attenuated changes from `matrix_counts` needs no field. But a difference that has only such a change would then pass as 0, and expose that site.
