# A member without space blocks a replacement with an accepted model loss

- **Found by** a model acting as tester of the storage.
- **Symptom:** both remaining members passed `--accept-model-loss`, and one of them and the joiner held every available model. The change stayed deferred.
- **Cause:** a regression of [an earlier fix](bug-joiner-counts-as-accepting-a-model-loss.md). `ready_removal_prefixes` states both the copies and the acceptance. The joiner cannot accept, and the full member lacks copies.
- **Still open:** a fix needs two heartbeat fields, and was not attempted. Undoing the earlier fix would let a minority discard a model's only copy. The deferral reason now mentions disk space.
- **Test:** the expected failure `test_accepted_model_loss_permits_a_replacement_while_a_member_lacks_older_models`
