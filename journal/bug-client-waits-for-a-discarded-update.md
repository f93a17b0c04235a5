# The client waited for a round that needed the update that it had discarded

- **Found by:** a model acting as tester of the client, in three ways.
- **Symptom:** with `min_updates` needing the site, the study stalled after a restart of its peer, because the trainer had reused its arrays. In another case `submit` returned `excluded`, and the client later had that update merged.
- **Cause:** `iter_tasks` yielded no second task for a round, whatever had become of the first update. It kept a conflicting update to make up for that.
- **Fix:** after any attempted upload, the round gets another task once neither the peer nor the client has an update. A refused update is not kept.
- **Rejected:** another task also if `submit` was never called. A loop that only evaluates would get the same round again and again.
- **Cost:** a loop can see one round twice.
- **Test:** `test_round_without_an_update_to_send_gets_another_task` in `tests/client/test_client.py`, which replaces the test that required the kept update.
