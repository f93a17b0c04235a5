# A successor kept training that its predecessor had reverted

- **Found by** a model acting as tester of the clients, on real peers.
- **Symptom:** the trainers stopped in round 5, the study reverted to round 2, and a successor continued from round 5 or 6. It kept the optimizer's state of round 4 and did not call `on_revert`. From round 5, it also kept the undone local head without a message. From round 6, it called that file outdated, and suggested `.accept`.
- **Cause:** a successor knows only its predecessor's round, and every lower round counted as contained in its initial model.
- **Fix:** another study's checkpoint is kept only if it names the successor's initial model. The local tensors return to the history's file of that model if the site has loaded a later model or has stored a later training, and has followed no revert since.
- **Rejected:** recording the predecessor's reverts in the genesis, which needs a new format.
- **Cost:** a checkpoint of an earlier round that was never reverted also resets the optimizer, and calls `on_revert`. The history cannot show a missed revert to a model that the site never loaded. That stays open: the site's files then equal those after a merge of its last update.
- **Tests:** `test_successor_resets_a_checkpoint_that_its_predecessor_has_reverted` and `test_successor_follows_a_revert_that_the_trainer_has_missed`
