# Models were pruned during `best_metric_missing`

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** `keep_best` named a metric that only a pruned model had. The warning appeared, for which the manual promises that nothing is pruned, but the best model by the intended metric was deleted.
- **Cause:** the warning looked at the retained models, and the safeguard at every model that was ever scored.
- **Fix:** in ledger format 4, the safeguard uses the warning's condition.
- **Cost:** the disks fill until the metric is corrected or reported.
- **Test:** `test_metric_that_only_a_pruned_model_has_prunes_nothing`
