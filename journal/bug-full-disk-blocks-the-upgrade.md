# A directory of 0.1.0 could not be upgraded on a full disk

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** `run` exited with "data/masked: No space left on device".
- **Cause:** the missing subdirectory was created without the reserve.
- **Fix:** the start repeats that with the reserve.
- **Failed attempts:** none.
- **Cost:** one more sync of the directory in each start.
- **Test:** `test_missing_subdirectory_is_created_with_the_reserve` in `tests/storage/test_reserve.py`
