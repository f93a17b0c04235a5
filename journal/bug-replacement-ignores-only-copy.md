# The replacement of an offline site did not wait for a model of which it had the only copy

- **Found by** a model acting as tester of storage.
- **Symptom:** `member replace` applied without a notice, and the only intact copy stayed in the old directory.
- **Cause:** a joiner skips unavailable models, and the leader consulted the members only for a removal.
- **Fix:** the replacement of an offline site has the removal's wait, and its `--accept-model-loss`.
- **Cost:** if a destroyed site had the only copy, the operators must pass that option.
- **Limit:** the joiner counts toward the majority of the next members, so that one full disk of three does not block a replacement. One member fewer than for a removal therefore suffices to accept the loss.
- **Tests:** `test_removal_of_the_only_holder_waits_until_it_returns_or_the_loss_is_accepted` in `tests/simulator/test_model_handover.py`, and `tests/cli/test_model_loss.py`
