# 300 and 300.0 split the approvals of one setting

**Found by** a model acting as tester of proposals, as a lead.

**How it showed.** Two of three sites set `round_interval_seconds` to `300` and `300.0`. Both proposals stayed pending.

**Cause.** The ID covers the value's encoding, while the setting is a float either way.

**Fix.** The API writes a whole float of such a setting as an integer. A pending proposal of 0.3.0 with the other form is approved as it is. Keys of `training` keep their types, because trainers get them.

**Cost.** None.

**Tests.** The last two of `tests/simulator/test_setting_requests.py`, and `test_whole_number_and_float_count_as_one_setting`.
