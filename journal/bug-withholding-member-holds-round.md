# A member that sent no data held a round

- **Found by:** a model that ran the [release check of 0.5.0](release-check-0.5.0.md).
- **How it showed:** of five members with `min_updates = 4`, one served no chunks, and another's update was an outlier. The round stayed open until the first was stopped.
- **Cause:** the leader dropped an update only if the rest could merge. An outlier's site cannot submit again in its round, so the list could never change, although the next round would not have needed that member.
- **Fix:** once a merge has made no progress for four failure timeouts, the leader drops the uploads that most owners await, if the list needs them only in place of outliers. The round then commits its base model, like any round that outliers leave short.
- **Rejected, not built:** dropping as soon as the upload is late, which would lose rounds that a slow link completes. Dropping without an outlier, because the next round would need that member too, and each attempt would use up one of `max_rounds`.
- **Cost:** that round merges nothing, and counts toward `max_rounds`.
- **Test:** `test_withholding_member_holds_no_round_that_lacks_another_update` in `tests/simulator/test_stalling_members.py`, which was an expected failure. It now covers each position of the member, `close_early`, `int4` and secure rounds.
