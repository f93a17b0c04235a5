# A site with a limited weight still counted as hiding the others

- **Found by** a model acting as tester of the merge in format 6. It came with [the weight limits](update-weights.md), and was never released.
- **Symptom:** in a secure round of three, one matrix of one site diverged by a factor of 700. A second site then computed the third one's other matrix with an error of 1%, and its BatchNorm mean with 0.4%. In format 5, and without the divergence, the error was about 100%.
- **Cause:** the limit divided all tensors of the diverged site by 256. A matrix counts as a contribution down to 1/1,000 of the largest change, and a vector at any size.
- **Fix:** a change that a limit has [attenuated](../spec/merge.md#weight-limits) by more than 8 no longer counts, so the round withholds that tensor unless *k* other sites change it. Voters require that.
- **Tests:** `test_tensor_that_a_weight_limit_attenuates_hides_no_other_site` in `tests/merge/test_withheld_tensors.py`, and `test_statistic_of_a_site_whose_matrix_diverges_does_not_count_toward_a_masked_sum` in `tests/peer/test_update_weights.py`.
- **Cost:** a summary gives a vector's change only up to a factor of 64. So a group of exactly *k* sites, one of which is limited, can also withhold vectors that it would hide.

## Options

All were weighed without a prototype.

| Option | Why not |
|---|---|
| A limited site never counts | A group of *k* sites with a dominant one would merge nothing again. |
| Compare with the site's own full weight | A dominant site's lowered count is often still the group's largest, and its statistics would be withheld in every round. |
| A limit for each tensor | A plain header has no distance for each tensor, and a site that diverges in one layer is doubtful in all. |

## Not covered

This fix missed [`clipped_mean`](bug-clipped-site-does-not-hide-other-sites.md) and [the differences of sums](bug-attenuated-matrix-counts-in-a-difference.md).
