# A change without updates used up one of `max_rounds`

**Found by** models acting as testers of the consensus and of plain use.

**Symptom.** `study resume`, a removal or new code took a round. A study with few rounds could finish untrained.

**Cause.** Format 5 exempts only the entries of statistics.

**Fix.** From format 6 on, an entry counts only if it has updates. A late site therefore joins at once, and a full log can always end a paused round. The upgrade's own entry follows the new rule, which is safe because 0.5.0 stores no such entry. The plan had been to make it wait for a merge.

**A second effect.** Schedules divided the round's number by the last round's. After 20 admissions, a study of 10 merges would have started with two thirds of its decay done. The status now has `uncounted_round_count`, which the client and the callbacks subtract. Trainers of 0.5.0 ignore it, so they must be upgraded before their study is.

**Tests.** `tests/simulator/test_uncounted_rounds.py` and `tests/client/test_uncounted_rounds.py`. The tests of late admissions now run on format 5, which keeps its rule.

**A bug of the first fix.** It exempted every entry without updates. A differential test with L-BFGS then never finished: a site sent unchanged updates, so no round could merge. A warm-up from a rate of 0 would have done the same, because the schedule no longer moved. So a round also counts if `min_updates` sites submitted and the rules refused them all (`tests/client/test_unmerged_rounds.py`). A round that a fault has lost after its list was decided still does not count.
