# A site with a ledger from its pending readmission never learned of its second removal

Found by a model acting as tester of forks.

**Symptom.** A site was restored to a backup from its pending readmission, after it had been removed again, and never reported that removal.

**Cause.** A peer ignored the members' notice to leavers if its own ledger already had a departure of its key.

**Fix.** It also fetches on that notice while its readmission is approved.

**Cost.** A site whose readmission is approved may fetch entries after a notice that it ignored before. Not measured.

**Test.** `test_site_that_is_restored_to_its_pending_readmission_learns_of_its_second_removal`.
