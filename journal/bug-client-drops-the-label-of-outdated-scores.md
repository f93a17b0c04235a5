# `Client` returned outdated scores without their label

- **Found by** a model acting as tester of the clients, from an earlier tester's lead, on real peers.
- **Symptom:** a site restarted after the others had corrected their scores and stopped. `get_evaluations` returned one score of 0.1, where the ledger had 0.9 and 0.8.
- **Cause:** the API sets `is_confirmed` to false in that case, and the client dropped the field.
- **Fix:** the lists of `get_evaluations` and `get_evaluator_scores` have `is_confirmed`, and the client logs a warning if it is false.
- **Rejected:** raising. The other members of a finished study are usually stopped, and its scores must stay readable.
- **Test:** `test_scores_are_unconfirmed_after_a_block_level_rollback_and_a_reboot`
