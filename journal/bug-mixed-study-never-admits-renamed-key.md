# A private study with two releases never admitted a renamed key

- **Found by** a model acting as tester of the fixes for a consortium's members.
- **Symptom:** one member ran release 0.5.0, and the other did not. Each approved its own admission of a key that had replaced another under a new name, and neither got a majority.
- **Cause:** only the newer release names the site's privacy account in the admission.
- **Fix:** a member approves the admission of 0.5.0 if the members that do not approve it are no majority.
- **Limit:** that admission opens a second account. The new key's peer adds up both, so it [must not run 0.5.0](bug-mixed-study-gives-a-second-budget.md).
- **Test:** `test_admission_by_an_earlier_release_is_approved_only_if_the_linked_one_cannot_get_a_majority` in `tests/consortium/test_membership_plan.py`
