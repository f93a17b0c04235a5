# A misspelled `retention` key with an empty value is ignored

**Found by** a model acting as tester of the operator's tools.

**How it showed.** `study set site retention.keep_lats= retention.keep_best=` succeeded, left `keep_last` in force, and pruned the best model.

**Cause.** The ledger refuses the removal of an unknown key only at the top level.

**Fix.** The API refuses an unknown key in `retention` and `retention.keep_best`. The ledger's rule is unchanged, because stored entries may have such keys.

**Cost.** None: only a request with an unknown key is refused.

**Test.** `tests/api/test_retention_keys.py`.
