# `confirm-disk` reported success for a joiner's empty disk

Found by a model acting as tester of forks.

**Symptom.** After `data/` of a member that had joined later was deleted, the command exited with 0 although it confirmed nothing.

**Cause.** The empty disk's ledger is the genesis, and `confirm_disk` returned early for a key that is no member there.

**Fix.** It refuses a disk that lost state first, and then a site that is no member, with `not_member`.

**Cost.** The command now fails at a site that is no member yet, where it did nothing before.

**Test.** `test_disk_of_a_site_that_its_ledger_does_not_list_cannot_be_confirmed`.
