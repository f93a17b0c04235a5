# A restore revived the site's tokens, and code without an approval

- **Found by** models acting as testers of the agent and the tokens.
- **Symptoms:** after a restore, the former holder of a changed `read.token` or `api.token` had access again. Code that the site had revoked without ever approving it was accepted from a trainer that was started by hand.
- **Cause:** a restore suspended only what had a record: approvals and trainers' tokens.
- **Fix:** during a suspension, all code without a new approval is forbidden. The first start after a restore replaces the tokens of the site and its studies. `permissions.json` has their hash, so a restore that overwrites files in place is detected too. A client of the site directory reads the new token after a 401.
- **Rejected:** suspending both tokens instead. The peer cannot tell the operator from a former holder, so `status` and every local trainer would stop until the confirmation.
- **Cost:** after a restore or a move, copies of the tokens must be updated, and a local trainer of 0.5.0 in a standalone study must be restarted. `confirm-permissions --yes` before the start keeps the tokens. Hand-started trainers of shipped code wait for that command or an approval.
- **Limit:** on a full disk, the start keeps the tokens and logs a warning, and the next start repeats the replacement.
- **Tests:** `test_restore_undoes_no_change_of_the_read_token`, `test_restore_undoes_no_revocation_of_unapproved_code`, and `tests/training_code/test_permissions.py`.
