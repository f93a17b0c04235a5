# Approving all reports an approval of 0.3.0 that no longer counts

**Found by** a model acting as tester of upgrades.

**How it showed.** Rounds waited for the repetition of a proposal of 0.3.0. Approving all named it in `proposal_ids` at every site, and no round committed.

**Cause.** The request rightly does not repeat a proposal that may have been overruled, but its answer counted the site's old approval.

**Fix.** The proposal is in `skipped_proposal_ids` until the site has repeated it.

**Cost.** None.

**Test.** `test_approving_all_skips_an_own_approval_that_needs_a_repetition`.
