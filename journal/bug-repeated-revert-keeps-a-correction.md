# A repeated revert leaves the site's opposite request standing

**Found by** a model acting as tester of proposals. The second case was found while fixing the first.

**How it showed.** A site corrected a revert and stopped, and the others applied the first one. After its restart, the site agreed with them and got `applied`. It then renewed its correction, and one more request reverted the study. Also, a repetition after a 503 got `applied` although only that site had the withdrawal. `proposal approve` of the applied ID had the second case too.

**Cause.** These requests signed a record only if the site's own disk showed a contradicting approval. That misses a correction that awaits its renewal, a disk that has not read its records, and a withdrawal that is on no majority.

**Fix.** They always sign and publish a record, as every other change that is in effect does.

**Cost.** In an unfinished study, a member needs a majority for a repeated revert, and for approving an applied proposal that is in effect. Without one it answers 503.

**Tests.** `test_repeated_revert_ends_a_correction_that_awaits_its_renewal` and `test_repeated_revert_is_refused_until_a_majority_has_its_withdrawal`.
