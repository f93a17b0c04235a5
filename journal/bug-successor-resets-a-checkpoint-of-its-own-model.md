# A successor reset the optimizer although it had dropped no training

- **Found by** a model acting as tester of the trainers' fixes, on a real peer.
- **Symptoms:** a study was paused after its merge in round 3, and finished in round 4. The script saved its checkpoint. A successor from round 3 reset the optimizer and called `on_revert`.
- **Cause:** only the rounds' numbers were compared, and an entry without updates repeats the model in a later round.
- **Fix:** the checkpoints of all three callbacks also name the model's hash. One with the successor's initial model is never dropped.
- **Tests:** `test_successor_keeps_a_checkpoint_of_a_later_round_with_the_same_model`, and `test_successor_drops_no_later_round_with_its_initial_model` for Lightning and Transformers
