# A replaced key got a second privacy budget, and the audit missed its updates

- **Found by** a model acting as tester of the results.
- **Symptom:** after `member replace` under a new name, a site spent 693 steps twice, for an epsilon of 4.24 with a budget of 3. A successor ignored even the site ID. `audit --without` named a model with the old key's update.
- **Cause:** the study removed the old key, and later admitted the new one without a link. The accounts and the audit each had their own rule for which keys are one site.
- **Fix:** all use `find_site_keys` on the consortium's ledger. A private study's admission names a key of the site's account as its `site_id`. A founder of a successor has no admission, and 0.5.0 has left split accounts, so a peer also adds its site's other accounts to each epsilon. The audit reads the consortium's ledger.
- **Rejected:** the old key as `site_id` in every study. That would join the scores of two sites. A private study has no scores.
- **Cost:** a different site that takes a member's place through `member replace` shares its budget and its audit. That is the safe error.
- **Tests:** `test_new_key_under_a_new_name_continues_the_privacy_account` in `tests/consortium/test_membership_plan.py`, and the tests of the audit and of the renamed founder in `tests/consortium/test_former_members.py`
