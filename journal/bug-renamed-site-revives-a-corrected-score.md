# A corrected score counted again after its site returned under another name

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** a site's new key corrected a score of its old key, was removed, and was admitted under another name. The old score then counted as that of a fourth site, and `log --best` named another round.
- **Cause:** each change of the members linked the keys anew, by their latest names alone.
- **Fix:** a replaced key keeps its link until it is a member again (bug-reused-name-misattributes-a-score.md). Audit bundles replay the same links. This is a rule of ledger format 4.
- **Cost:** none was measured.
- **Tests:** `test_replaced_key_stays_with_its_site_after_a_readmission_under_another_name`, `test_audit_omits_the_corrected_score_of_a_renamed_site`
