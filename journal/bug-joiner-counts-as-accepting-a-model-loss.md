# A joiner counted as a member that had accepted a model's loss

- **Found by** a model acting as tester of the core.
- **Symptom:** an offline site with a model's only copy was replaced (a) after one of three members had passed `--accept-model-loss`, or (b) without the option, if the same entry replaced another key.
- **Cause:** a joiner ignored unavailable models, and counted toward the ready majority of the next members.
- **Fix:** a joiner is not ready for a removal or replacement while a model is unavailable.
- **Failed attempt:** requiring one ready current member fixed only (b), as a model acting as tester of the storage showed.
- **Cost:** such a replacement needs one more acceptance, as documented.
- **Tests:** in `tests/simulator/test_model_handover.py`, `test_removal_of_the_only_holder_waits_until_it_returns_or_the_loss_is_accepted` for (a), which had relied on the bug, and `test_concurrent_replacement_does_not_permit_the_replacement_of_the_only_holder` for (b).
