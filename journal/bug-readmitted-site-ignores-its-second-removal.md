# A site with a ledger from its pending readmission never learned of its second removal

Found by a model acting as tester of forks.

**Cause.** A peer ignored the members' notice to leavers if its own ledger already had a departure of its key.

**Fix.** It also fetches on that notice while its readmission is approved.

**Test.** `test_site_that_is_restored_to_its_pending_readmission_learns_of_its_second_removal`.
