# `verify` listed a deleted study's models as missing

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** after `study delete`, every `verify` said that the site lacks the study's retained and published models, as it does for an incomplete backup.
- **Cause:** the study's own ledger does not record the deletion, and so still retains them.
- **Fix:** `missing_model_rounds` is empty for a deleted study, and `missing_file_hashes` is absent.
- **Test:** `test_verify_lists_no_missing_model_of_a_deleted_study`.
