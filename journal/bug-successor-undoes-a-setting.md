# A successor undid a `study set` with another spelling or default

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** the members had changed `training.weight_decay` from `0` to 0.01, and a successor with `0.0` was accepted. So was the unchanged study.toml of a study of 0.1.0 whose members had set `max_distance_ratio`.
- **Cause:** only a value with the encoding of an earlier one was refused. The first case was a regression of [the comparison of types](bug-successor-setting-types.md); in the second, the default had changed.
- **Fix:** for a key that the members have changed, an equal earlier value and the default are both refused.
- **Test:** `test_change_is_not_undone_by_another_spelling_or_default`.
- **Cost:** a successor that returns such a key to its default needs `--allow-setting-changes`.
