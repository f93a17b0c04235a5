# A repeat of a round of 0.3.0 can reveal one site's larger deviation (open)

- **Found by** a model, as the remainder of a near repeat that the tester of the operator's tools found.
- **Symptom:** after a revert, one site's step deviates by 1% and the others' by one unit in the last place. The round merges, so that site dominates the difference of the two models.
- **Cause:** a header of 0.3.0 has no sketch, so `list_earlier_sums` assigns the distance 0 to each step of nearly the same length.
- **Fix:** none was attempted.
- **Test:** `test_one_larger_deviation_from_a_round_without_sketches_is_not_merged`, an expected failure.
