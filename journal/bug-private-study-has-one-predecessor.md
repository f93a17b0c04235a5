# A private study can continue only its data set's last study

- **Found by:** a model acting as tester of the operator's tools.
- **Symptom:** after a withdrawn consent, the unaffected model was in the first study of a data set, and the spending in the last. The consortium refused that successor and any new model, so only a new `data_set` was left, which renews every budget. A founder with a new key and name was refused too.
- **Cause:** `study create` took the model and the accounts from one predecessor, and linked accounts only by key and name.
- **Fix:** it takes the accounts from the data set's last study, and the proposal's claim names that study. It adds a founder's new key to the account of a key that the consortium's ledger connects with it.
- **No new format:** the plan had a second predecessor in the genesis and in `DataSetClaim`. The ledger's rule reads only the claim, which the proposer's peer writes, and the order of the consortium's studies already shows whose accounts a genesis has. So it works on format 5.
- **Tests:** `test_private_study_continues_from_an_earlier_study_of_its_data_set`, `test_next_study_of_a_data_set_inherits_the_last_spending_whatever_its_model`, `test_founder_with_a_new_key_and_name_continues_its_account_in_a_consortium`.
- **Cost:** the sites that a study with a new model invites see the earlier sites' names and spending, as those of a successor do.
