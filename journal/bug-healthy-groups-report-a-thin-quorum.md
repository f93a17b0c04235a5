# A healthy study with several groups warned with `thin_quorum`

- **Found by:** a model acting as tester of the operator's tools.
- **Symptom:** with 8 members in groups of two, four sites reported a `quorum_margin` of 0 instead of 3, and `status --check` never passed there.
- **Cause:** a member that heard a majority used its own count, although only the leader hears every member. Release 0.3.0 had the wrong figure too, but warned only together with an absent neighbor.
- **Fix:** such a follower takes the leader's margin if it is higher.
- **Cost:** none.
- **Test:** `tests/simulator/test_quorum_margin.py`
