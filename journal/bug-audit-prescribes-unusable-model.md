# The audit prescribes a reverted model, or a successor that the consortium refuses

- **Found by:** models acting as testers of the operator's tools, of maintenance and of plain use.
- **Symptom:** `audit --without` printed a revert to a ruined round that the members had undone. Its `--members` included a site that had left the consortium. For a secure study's founder, the rule for first sums refused its successor.
- **Cause:** it chose by the contributors alone, and read only the study's ledger.
- **Fix:** it takes a reverted round only if no other qualifies, and says so. The members are the consortium's current ones. `apply_consortium_rules` calls the checks of `study create`, and prescribes the first sum's sites or a new initial model.
- **Private studies** needed [a further fix](bug-private-study-has-one-predecessor.md).
- **Test:** `test_reverted_model_is_prescribed_only_as_the_last_one_and_with_a_note`, `test_secure_founder_gets_a_new_model_without_former_members`.
