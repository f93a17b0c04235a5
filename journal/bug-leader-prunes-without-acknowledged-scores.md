# A leader that had just returned pruned the best model

- **Found by** a model acting as tester of storage and scores. The second case was found by reading the code.
- **Symptom:** the entry that set `keep_best` could not record all 1,536 acknowledged scores. The next leader lacked the rest, and its entry deleted the best model at every site. A merge that ended a model's wait for scores could do the same.
- **Cause:** a leader read the evaluations of a majority only if its entry changed the policy.
- **Fix:** under `keep_best`, it reads them before every entry, and again if the entry gets another model or a further proposal.
- **Rejected:** reading only after a full entry, which leaves the second case.
- **Cost:** under `keep_best`, an entry waits for one pull if the members' record digests differ from the leader's. It was not measured.
- **Tests:** the last two in `tests/simulator/test_unrecorded_scores.py`
