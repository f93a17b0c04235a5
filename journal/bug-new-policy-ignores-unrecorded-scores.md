# A new `keep_best` policy pruned the best model, whose scores were acknowledged but not recorded

- **Found by** a model acting as tester of the operator's tools. The second cause was found by reading the code.
- **Symptom:** a paused study had 1,320 acknowledged scores, and then set `keep_best`. Every site deleted the model that `log --best` named.
- **Cause:** an entry records at most 1,280 evaluations, and the same entry applied the policy. The omitted models counted as unscored, and their waits were long over.
- **Fix:** an entry lists its evaluations by round. If it has the maximum number, every model from the round of its last evaluation on stays open. The next entry decides them. This is a rule of ledger format 4.
- **Second cause:** a leader read only the approvals of a majority, so it could apply the policy without holding the scores.
- **Second fix:** before it applies a new policy with `keep_best`, the leader repeats that read, with the evaluations.
- **Rejected:** pinning the omitted rounds, because a partly recorded model could still displace another. Pruning nothing in a full entry would never prune in a study whose entries are always full.
- **Cost:** such a change of the policy can take one more round trip, or a pull of the missing scores.
- **Tests:** `tests/simulator/test_unrecorded_scores.py`
