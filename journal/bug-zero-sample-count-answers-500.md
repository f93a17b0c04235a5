# A `sample_count` of 0 got HTTP 500 in a quantized study

- **Found by** a model acting as tester of backups and restores, with `tests/checker/test_real_peers.py`.
- **Symptom:** `PUT update` answered "float division by zero" instead of 422 `invalid_update`. No release had the bug.
- **Cause:** a submission computes its encoding parameters when it is opened, which preceded the check of the request's fields.
- **Fix:** the fields are checked before the weight factor and the submission use them.
- **Test:** `test_invalid_sample_count_is_refused_before_the_encoding_uses_it`.
