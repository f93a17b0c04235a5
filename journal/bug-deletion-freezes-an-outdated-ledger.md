# A deletion freezes an offline member's ledger

- **Status:** open. No fix was tried.
- **Found by:** a model acting as tester of the operator's tools.
- **Trigger:** a member is offline from round 2 until after the study's finish in round 5 and its deletion.
- **Symptom:** its ledger stays at round 2. `verify` and `status --check` pass, `log --best` names round 2 without a notice, and `audit --model` denies the final model.
- **Cause:** `_run_with_restarts` (api/study_runner.py) ends a deleted study at once, so no member serves its entries.
- **Proposed fix:** serve a deleted study's entries until every final member has them. At least record the last position in `RecordFinish`, so that offline commands can say that the ledger ends early.
- **Test:** `test_member_that_was_offline_until_the_deletion_gets_the_whole_ledger`, marked as an expected failure.
