# A deleted stamp stopped a running peer's votes on members

**Found by** a model acting as tester of restores, as a lead.

**Cause.** The stamps are empty files, which cleanup tools delete. Only a start created them, so the next vote that renews the directory's identity failed with `ENOENT` at every retry.

**Fix.** Reading the identities creates a missing stamp. A new stamp never matches a stored identity, so it cannot make a copy pass for the original. There is no cost.

**Test.** `test_stamps_that_are_deleted_under_a_running_peer_do_not_stop_its_votes`
