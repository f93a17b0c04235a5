# `keep_best` pruned a model whose score was acknowledged in the last round of its wait

- **Found by** a model acting as tester of storage and scores, as a lead.
- **Symptom:** a site corrected a score 19 merges after its model, and got 200 while the vote on the 20th merge was open. That entry pruned the model, which the correction had made the best one. With three real peers, whose leader was paused during the vote, 3 of 3 such models answered 410. With the fix, 4 of 4 were kept.
- **Cause:** the entry of the merge that ended the wait also decided the model. Its leader had read the scores before the proposal. The wait of 100 merges, and the 20 merges for which a member counts as reporting, ended in the same way.
- **Fix:** an entry counts only the merges before it. The model is thus decided by the next entry, whose leader reads a majority's scores after the wait has ended. This is a rule of ledger format 4.
- **Rejected:** delaying the acknowledgement until the commit. The score would then be late, and the model lost all the same.
- **Cost:** `keep_best` holds one more model.
- **Tests:** the last one in `tests/simulator/test_unrecorded_scores.py`. The simulator's invariant `retention` and the tests of the exact round of a pruning moved by one entry.
