# An exact multiple of a matrix's sum was withheld

- **Found by** a model acting as tester of secure aggregation. The fix of bug-repeated-matrix-beside-changed-tensors.md had caused it.
- **Symptom:** all sites repeated one head exactly and with the same weights. It was withheld if only one site's whole step was within 5% of its earlier one.
- **Cause:** the head inherited the deviation of that whole update.
- **Fix:** a matrix has no deviation if all of its earlier contributors repeat it exactly.
- **Cost:** a near repeat also lists its `repeated_matrices`.
- **Test:** `test_exact_multiple_of_a_matrix_is_merged_although_one_whole_update_is_similar`
