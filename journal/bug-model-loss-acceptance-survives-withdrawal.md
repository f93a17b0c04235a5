# `--accept-model-loss` survived the withdrawal of its proposal

- **Found by** a model acting as tester of storage.
- **Symptom:** after the withdrawal, `verify` reported a lost model, and a removal without the option did not wait for the only copy.
- **Cause:** the option added the models to the stored `lost_hashes`, without a link to the proposal, and even if the request was refused.
- **Fix:** the peer keeps the acceptance in memory with its change, after the request succeeds, and discards it when the site's approval ends.
- **Cost:** if a peer restarts before the change applies, its operator must repeat the command.
- **Test:** `test_withdrawal_ends_the_acceptance_of_a_model_loss` in `tests/simulator/test_model_handover.py`
