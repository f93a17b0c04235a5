# `--accept-model-loss` also covered a concurrent removal

- **Found by** the model that [tied the option to its approval](bug-model-loss-acceptance-survives-withdrawal.md), by reading.
- **Symptom:** the option on a destroyed site's removal also removed a stopped site that had the only copy.
- **Cause:** a peer reported one flag for all changes.
- **Fix:** it reports each proposal for which it is ready.
- **Failed attempts:** none.
- **Cost:** 8 bytes in the status for each approved removal.
- **Test:** `test_acceptance_of_a_model_loss_does_not_cover_a_concurrent_removal` in `tests/simulator/test_model_handover.py`
