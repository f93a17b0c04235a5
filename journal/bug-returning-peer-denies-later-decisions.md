# A returning peer denied what had been committed in its absence

- **Found by** models acting as testers of the results and the evaluators.
- **Symptoms:** before it had caught up, a member of a finished study answered 404 for a published model. An evaluator that was readmitted while offline got `not_member`.
- **Cause:** a finished study counts as recovered at its start, because its other members are usually stopped. A former evaluator's log ends with its removal, which counted as final.
- **Fix:** an answer that a decision after the finish could contradict waits for a majority for one failure timeout, and is 503 without one. That covers an unknown published model, and a statistic without a total. A former evaluator answers `not_member` only once it has caught up, or a member has confirmed the removal.
- **Cost:** while the members are stopped, those requests get 503 instead of 404 or 403. Reads of what the disk has still work.
- **Tests:** `test_returning_member_of_a_finished_study_does_not_deny_a_published_model` and `test_readmitted_evaluator_is_not_refused_as_a_non_member_before_it_has_caught_up`.
