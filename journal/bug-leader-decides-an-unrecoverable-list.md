# The leader decided a masked list that could not be merged, and blamed punctual sites

- **Found by:** a model acting as tester of secure aggregation.
- **Symptom:** two sites of one group failed just before the seal, and the updates of all four groups were lost. When one failed site left its group below *k*, the others were recorded as `deadline_missed`.
- **Cause:** a delivered update stayed in the list although too few members could hold its shares, and after a timeout the leader decided anyway. The reasons were then recomputed with the failed site's update.
- **Fix:** such an update is dropped. With too few share holders, the decision needs a report of the plan from every listed site. The reasons count only updates that are still announced.
- **Failed attempt:** the first test stopped the sites after they had saved the shares of a predicted list. That equals a failure after the decision, which can still lose the round.
- **Cost:** none without a failure.
- **Test:** `tests/simulator/test_round_progress.py`
