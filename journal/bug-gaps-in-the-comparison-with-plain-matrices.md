# Four more paths merged a matrix that repeated a plain round

**Found by** a model acting as tester of secure aggregation, except the last, which the fixer of bug-frozen-matrix-hides-a-repeat.md found. In each, three sites repeated a plain matrix, so two models gave a fourth site's step. The tests are in `tests/peer/test_repeated_matrices.py`.

| Cause | Fix | Test |
|---|---|---|
| One repeated matrix ended the search for all others. | It ends only for that matrix. | `test_matrices_that_repeat_two_plain_rounds_are_both_withheld` |
| A site skipped the search after its own withheld step, which had declared no plain round. | It skips it only if no round was plain. | `test_round_that_withholds_other_steps_hides_no_repeat_of_a_plain_round` |
| The repeats made the new step negligible, and a matrix without contributors was merged. | The remaining steps are then counted among themselves. | `test_negligible_step_beside_repeats_of_a_plain_round_is_withheld` |
| A study's first secure round skipped the search. | It compares the rounds that were reverted or merged nothing. | `test_round_that_freezes_a_matrix_hides_no_repeat_of_a_plain_round` |

**Cost:** every update of a withheld matrix needs the whole ledger, and runs the search if any round was plain.
