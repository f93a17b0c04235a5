# After a second collapse, `score_dropped` advised a revert without effect

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** the warning named the same round twice. The second `study revert` answered `applied`, and the model stayed.
- **Cause:** the warning always named the round that produced the best model, but repeating an applied revert has no effect.
- **Fix:** it names the round that applied that revert, as the command's own output does.
- **Cost:** none.
- **Test:** `test_second_collapse_advises_a_revert_that_was_not_applied_yet`
