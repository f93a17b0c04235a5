# A 16-bit matrix that is trained in every third round was always withheld

- **Found by** a model acting as tester of secure aggregation.
- **Symptom:** each round that trained the matrix had 16-bit codes and withheld it as `inaccurate`. The rounds between had 24-bit codes.
- **Cause:** a round that left the matrix unchanged showed no error in it, and so ended the extended codes.
- **Fix:** once needed, they end only after a round that changes every 16-bit matrix.
- **Cost:** a study with a frozen 16-bit matrix keeps 24-bit codes once it has needed them, which is half an upload more.
- **Test:** `test_extended_codes_remain_while_the_matrix_that_needs_them_is_unchanged`
