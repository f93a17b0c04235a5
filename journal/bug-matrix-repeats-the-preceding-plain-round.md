# A matrix that repeats the preceding plain round is not compared with it (open)

- **Found by** a model acting as tester of secure aggregation.
- **Symptom:** a head held the class means of frozen features. Three sites merged a plain round, the study turned secure, and a fourth site began to train. Two models gave its head to within 0.8%.
- **Cause:** the search assumes that equal values need an equal base, so it skips the plain merges that were not reverted.
- **Not attempted:** comparing the last plain merge would cover the first secure round. A site that starts later needs the comparison in every secure round, which adds records to the headers.
- **Expected failure:** `test_matrix_with_the_values_of_the_preceding_plain_round_is_withheld`
