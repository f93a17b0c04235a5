# A matrix that repeats the preceding plain round is not compared with it (open)

- **Found by** a model acting as tester of secure aggregation.
- **Symptom:** a head held the class means of frozen features. Three sites merged a plain round, the study turned secure, and a fourth site began to train. Two models gave its head to within 0.8%.
- **Cause:** the search assumes that equal values need an equal base, so it skips the plain merges that were not reverted.
- **No fix without a detector of repeats:** the three steps are *v*ᵢ minus the mean of the *v*ᵢ, so they add up to 0, and the sum is the fourth site's step. Each has an ordinary size and direction, so only a comparison with the earlier values tells them from new steps. [That comparison was deleted](one-way-secure-aggregation.md), because none is complete: here, values that differ by 1% pass it, and expose the step almost as well. The same happens without any plain round whenever the other sites' steps cancel, as near convergence.
- **Rejected without a prototype:** letting only the last plain round's sites into the first secure sum. A repeating head repeats in every later round too. Only `[privacy]` bounds this, on any format.
- **Expected failure:** `test_matrix_with_the_values_of_the_preceding_plain_round_is_withheld`
