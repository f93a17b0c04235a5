# An update with an infinite distance stalled its round permanently

- **Found by:** two models acting as testers, of storage and of the client.
- **Symptom:** with a float64 model and `max_distance_ratio = 0`, one finite weight of 1e160 got 202, and no leader ever committed the round.
- **Cause:** an owner adds a chunk only while each input's distance is below the limit of a predicted list. "No limit" was infinity, and an infinite distance is not below that.
- **Fix:** `Merge.run_stage` skips the comparison if there is no limit.
- **Siblings checked:** three merge rules, `int8`, `int2` and secure aggregation, each with one and with all updates at an infinite distance. All commit a finite model.
- **Cost:** none.
- **Test:** `tests/peer/test_round_waits.py`
