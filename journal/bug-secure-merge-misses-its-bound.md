# A secure merge that could miss its 5% bound was committed

**Found by** a model reading the code for the list of known bugs. A tester did not reach it with five sites.

**Symptom.** With 1,000 sites and 16-bit codes, three sites of one group that change a matrix 6,000 times as much as the others leave no accurate scale. The leader only logged that.

**Cause.** The code size is fixed before the round's updates are known, and the list was merged at the finest scale regardless.

**Fix.** Such a matrix is withheld as `inaccurate`, which the entry and a warning name. The scale sets `needs_extended_codes`, so the next round has 24 bits, and the flag stays while 16 would not do. Switching within the round was not tried: the sites have precomputed masks of the payload's size.

**Cost.** That matrix loses one round.

**Test.** `test_matrix_that_misses_the_error_bound_is_withheld_until_the_codes_are_extended`, on the leader's and the voters' code without a network.
