# A deleted fold closed its sweep to every joiner

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** after one fold was deleted and the participants had replaced their disks, `proposal approve` failed for the running folds. So did the remedy in its message, a repeated `study create`.
- **Cause:** both loaded the drafts of all folds, and a new disk does not recover that of a deleted one.
- **Fix:** approvals and `proposal list` load only the drafts of unfinished studies. A repeated `study create` compares only the undeleted ones, and is refused if all are deleted.
- **Test:** `test_site_joins_a_sweep_after_the_draft_of_a_deleted_fold_is_lost` in `tests/consortium/test_former_members.py`
