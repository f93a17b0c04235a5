# An evaluator's last score was answered without metrics

- **Found by** a model acting as tester of request histories.
- **Symptom:** a score that committed just before the evaluator's removal counted, but its response had no metrics.
- **Cause:** the response looked up a former evaluator's scores as a member's.
- **Fix:** it uses the name of the evaluator's last admission.
- **Test:** `test_score_that_commits_just_before_the_removal_is_in_its_response`
