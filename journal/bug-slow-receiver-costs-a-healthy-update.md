# In a group of two, a slow link cost the healthy member its update

- **Found by:** the simulator, as a known limit ([planner.md](planner.md)).
- **Symptom:** of 18 schedules with one member on 10 kB/s, 6 dropped its group's other member as `upload_too_slow`.
- **Cause:** an upload is judged by its receivers. The only receiver was the slow member, so both uploads lagged. The planner had already found the slow end, from the other groups' partial sums, but used that only to move chunks.
- **Fix:** while a group has fewer than three owners and one of them is a bottleneck, its other uploads are not judged. Once those chunks have moved, the healthy upload is complete.
- **Cost:** in the affected schedules, four rounds took about 33 s instead of 26 s.
- **Test:** `tests/simulator/test_small_groups.py`, with 48 schedules.
