# The digest of a sample withheld a convolution with new steps

- **Found by** a model acting as tester of secure aggregation. The fix of bug-repeated-matrix-beside-changed-tensors.md had caused it.
- **Symptom:** after a revert with one site absent, every round withheld a dilated convolution as `repeated_update`, although its steps were new.
- **Cause:** the digest covered only every third element. That was one kernel column, which had only weight decay.
- **Fix:** the digest also covers a CRC-32 of all of the matrix's bytes in each chunk.
- **Cost:** one more pass over a masked update's matrices, measured alone at 0.33 ms per MiB.
- **Test:** `test_matrix_that_differs_only_outside_its_sample_is_no_repeat`
