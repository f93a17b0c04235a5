# A secure sweep never merges if a founder leaves before its first merge

- **Found by:** a model acting as tester of consortia.
- **Symptom:** every fold waited for four updates from three members. The warning advised unsetting `min_first_updates` in each fold, and left the check for a leak to the operators.
- **Cause:** the setting is the founder count, which keeps all first sums from one model on the same sites.
- **Fix:** each member compares all of its studies with that initial model (`consortium/missing_founders.py`). It approves the lower count if they have the same members, none has a sum or a decided list with the founder, and the site cannot join again. Once one study has or awaits the lower count, it approves no admission to the others before their first merges. It needs no new format.
- **Rejected:** capping the setting at the member count in the ledger. A study cannot see that another fold has merged with the founder, and the difference would be that founder's update.
- **Limit:** in that case the other folds still cannot merge, and `status` says so.
- **Tests:** `test_secure_sweep_merges_after_a_founder_has_left_before_its_first_sum`, `tests/simulator/test_missing_founders.py`.
- **Cost:** while a study lacks a founder, its peer repeats the comparison every 5 s. A returning founder waits until this site's related studies are current.
