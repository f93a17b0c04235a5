# A full XFS never released the reserve

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** the peer stored no entry, could not vote for `retention`, and could not restart.
- **Cause:** shrinking a file first allocated its remaining range, which a full XFS refuses.
- **Fix:** shrinking allocates nothing.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `test_reserve_is_released_if_even_an_allocated_range_cannot_be_allocated` in `tests/storage/test_reserve.py`
