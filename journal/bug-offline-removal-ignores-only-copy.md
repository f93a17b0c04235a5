# The removal of an offline site did not wait for a model of which it had the only copy

- **Found by** a model acting as tester of storage and scores.
- **Symptom:** `member remove` answered `applied`, and the model then answered 503 at every member.
- **Cause:** members did not wait for a model that no online peer could supply. That is right for a new disk, whose predecessor is gone, but the removed site's disk may be intact.
- **Fix:** a member also awaits such a model, unless it is recorded as lost. Only an operator can tell a destroyed site from a stopped one, so `member remove --accept-model-loss` exempts the currently unavailable models at that peer, [while its approval lasts](bug-model-loss-acceptance-survives-withdrawal.md). The proposal and all formats are unchanged.
- **Rejected:** a timeout, which would only delay the loss.
- **Cost:** if a destroyed site had the only copy, a majority must pass that option.
- **Test:** `test_removal_of_the_only_holder_waits_until_it_returns_or_the_loss_is_accepted` in `tests/simulator/test_model_handover.py`
