# The late switch to secure aggregation read only the other study's genesis

- **Found by** a model acting as tester of [the previous fix](bug-min-first-updates-escapes-first-sums.md), which missed it.
- **Symptom:** two plain studies of one model waited for four founders. The first unset `min_first_updates` and merged three sites. The second could still turn secure aggregation on, so its first sum would reveal the fourth site's update.
- **Cause:** the other study's genesis counted as proof of its first sum.
- **Fix:** the check reads the other study's ledger.
- **Second case:** another model acting as tester found that the fix still trusted the genesis of a secure study. That study unset the setting and merged three sites, the plain one switched and merged four, and the two models gave the fourth site's update with a correlation of 1.0. The check now has no such exception.
- **Cost:** the switch is refused beside a study of the same model whose peer does not run, such as a finished one.
- **Limit:** a majority can still unset the setting after the switch, as in any secure study.
- **Test:** `test_late_switch_is_refused_once_the_other_study_has_unset_min_first_updates` in `tests/consortium/test_first_sums.py`
