# A Trainer that resumed in a successor ended with a dropped model

**Found by** a model acting as tester of the clients.

**Symptoms.** With `load_best_model_at_end`, the final model in a successor from round 1 was the predecessor's round 6.

**Cause.** The callback's record in a checkpoint had rounds, but no study ID, so the predecessor's rounds counted as the successor's.

**Fix.** Both Trainers record the study ID. After a resume in another study, all earlier checkpoints count as undone. If the successor has dropped the checkpoint's round, the callback also resets the optimizer and calls `on_revert`.

**Cost.** The predecessor's valid rounds no longer compete for the best checkpoint either. A checkpoint of 0.5.0 has no study ID, and is not recognized.

**Plain scripts.** A hook of `state_dict` adds the study ID and the model's round to each parameter group, and the same rule applies to it. The live groups do not get the key, because a compiled step would be compiled again in each round. A predecessor's revert round is removed from the groups, where it could hide an earlier-numbered revert of the successor.

**Test.** `test_best_model_is_not_of_a_round_that_a_successor_has_dropped`, `test_best_checkpoint_is_not_of_the_predecessor`, `test_successor_resets_only_a_checkpoint_of_a_dropped_round`
