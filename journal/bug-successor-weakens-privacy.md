# A successor dropped secure aggregation or lowered `min_updates` unasked

- **Found by:** two models acting as testers, of earlier leads and of the operator's tools.
- **Symptom:** `genesis --continue-from` printed `changed_settings: none`, for a ledger that was damaged before the entry that turned secure aggregation on, and for a smaller study whose default `min_updates` was 2 instead of 3.
- **Cause:** the command took the last readable settings for the latest, and compared settings instead of the values in effect.
- **Fix:** it compares the two states, including the fewest updates in a group's masked sum. A damaged ledger needs `--allow-setting-changes`, and the output then says from which round the settings are unknown.
- **Sibling:** a later tester of the operator's tools found that only the founding values were refused. Any value that a `study set` has replaced now is.
- **Cost:** a successor of three or fewer sites needs `min_updates` in its study.toml, or that option.
- **Tests:** `tests/site/test_successor.py` and `tests/cli/test_records.py`
