# A new key approved a study that its site had declined

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** after a key replacement, `trusted_proposers` made the site a member of a study that it had declined.
- **Cause:** the new key inherited the invitation, but the ledger lists only the old key as having declined.
- **Fix:** the automatic approval looks for every key that `find_site_keys` returns.
- **Test:** `test_new_key_approves_no_study_that_the_old_key_has_declined` in `tests/consortium/test_former_members.py`
