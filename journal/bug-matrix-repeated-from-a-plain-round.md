# A single matrix that was repeated from a plain round was not recognized

- **Found by** a model acting as tester of secure aggregation.
- **Symptom:** a study turned secure aggregation on and reverted. Three sites repeated one head of their plain updates exactly, and two models gave a fourth site's masked step to 1.3%.
- **Cause:** `list_earlier_sums` compared a plain update only as a whole.
- **Fix:** a plain header has `matrix_digests`. A masked step with one of those digests is no contribution to its matrix.
- **Cost:** 4 bytes for each matrix in every plain header, and a CRC-32 of the update, measured alone at 0.4 ms per MiB. No round was timed.
- **Tests:** those with `a_plain_round` in `tests/peer/test_repeated_matrices.py`.

## Still open: rounds without digests

Rounds of 0.3.0 have none; after a secure one, the tester got an absent site's head to 1.8%. A plain round also omits them if its members times its tensors exceed 32,768, because 1,000 members with 500 matrices would add 2 MB to each entry.

Such headers fit a repeated matrix as well as a new one, so any rule treats both alike. No weight hides a plain repeat, so after a plain round that rule would withhold ordinary training permanently.

**Failed attempt** for a secure round. Each site assumed a near repeat if that round was its only earlier sum and had a spare site in every matrix, unless its weight was already changed. The tester's case was then refused, and a test of it was merged with other weights one round later. But so was an upgraded study of five reseeded trainers that repeated nothing: it lost a round, and the next merge was over 5% from the mean at their sample counts. The rule also covered neither a sum of *k* sites nor a second revert, so it was dropped.

Shorter digests do not help a large study: 128 KiB leave 2 bits for each of those matrices, so a quarter of the new steps would count as repeats.

The expected failures are `test_matrix_that_repeats_a_round_without_digests_is_withheld` and `test_matrix_that_repeats_a_plain_round_with_many_tensors_is_withheld`.
