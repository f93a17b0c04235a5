# The sketch misjudged the distance of real steps

- **Found by** a model acting as tester of secure aggregation.
- **Symptom:** after a revert, reseeded trainers with steps 1% to 2% from their earlier ones were excluded as `repeated_update` in every round. In another study, steps within 0.1% were merged without one site, whose update followed from two models.
- **Cause:** sample *j* of chunk *i* had the sign and the sum of index *i* + *j*, so hundreds of elements shared them. The elements of a real step are correlated, and added up. The tests had only independent elements.
- **Fix:** each sample takes its sign and its sum from a hash of its position.
- **Cost:** up to 4 KiB of SHAKE-128 for each tensor in a chunk. No release wrote the earlier sketches.
- **Test:** `test_sketch_estimates_the_distance_of_steps_with_correlated_elements`
