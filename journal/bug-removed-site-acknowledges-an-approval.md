# A site acknowledged an approval that its removal had ended

- **Found by** a model acting as tester of the core.
- **Symptom:** if a site's removal committed during its request to propose or approve, the answer was 200 with `withdrawn` or `pending`, although the approval did not count.
- **Cause:** `publish_approvals` returns at the removal, and only approving all checked the membership afterwards.
- **Fix:** both requests get 403 `not_member`, unless the proposal was applied. A withdrawal still succeeds, because the removal ends the approval too.
- **Cost:** none.
- **Test:** `test_approval_that_overlaps_the_removal_of_its_site_is_refused`.
