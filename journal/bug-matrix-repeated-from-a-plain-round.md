# A single matrix that is repeated from a plain round is not recognized

- **Found by** a model acting as tester of secure aggregation.
- **Symptom:** a study turned secure aggregation on and reverted. Three sites repeated one head of their plain updates exactly, and two models gave a fourth site's masked step to 1.3%.
- **Cause:** `list_earlier_sums` compares a plain update only as a whole, because its header has no sketch.
- **Also** after a secure round of 0.3.0, which has no sketch either: the tester got an absent site's head to 1.8%. That case has no test of its own.
- **Still open.** No fix has been tried. Plain headers would need a digest of each matrix, which released ledgers lack.
- **Test:** `test_matrix_that_is_repeated_from_a_plain_round_is_withheld`, which is expected to fail.
