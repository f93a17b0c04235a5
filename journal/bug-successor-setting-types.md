# A successor's settings check treated 1, 1.0 and true as equal

- **Found by** a model, as a lead that a unit test confirmed.
- **Symptom:** the check of `genesis --continue-from` neither listed nor refused a `training` value that undid a change from `1` to `true`.
- **Cause:** `list_setting_changes` used Python's equality.
- **Fix:** it compares the JSON encodings.
- **Test:** `test_undone_change_of_a_type_is_refused`.
- **Cost:** A successor that changes only a value's type needs `--allow-setting-changes`.
