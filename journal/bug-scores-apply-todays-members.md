# Scores apply today's members to every round

- **Found by:** a model acting as tester of plain use.
- **Symptom:** after a site left, the report had an AUC of 0.80 in its table and 0.90 on its curve for one model. A late joiner's first score entered the rounds before its admission. TensorBoard, `log --best` and the dashboard had the same values, and TensorBoard also drew reverted rounds.
- **Cause:** every caller passed the current members to `Scoreboard.compute_scores`.
- **Fix:** the function takes the history, and so no caller chooses the members. A score covers the sites that scored the model, and estimates for the other members of the round after its merge. The report and TensorBoard mark estimates, and TensorBoard omits reverted scores. The ranking and `keep_best` do not use this function, and are unchanged.
- **Also found,** by the random histories: a member whose first score was of a reverted model had no estimate before its next score.
- **Cost:** a curve can step where the members change. Scoring reads one stored member list per change of the members.
- **Test:** tests/report/test_score_agreement.py compares all views with a separate computation on 40 random histories. Two tests in tests/ledger asserted the old rule, and now assert the new one.

**Regression.** The fix at first also limited `members_without_score` to the members of the model's round, so it omitted a later joiner that had yet to score. An earlier release's regression script showed that, and the field lists the current members again (`test_sites_without_a_score_are_current_members`).
