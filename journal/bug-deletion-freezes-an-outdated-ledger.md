# A deleted study's ledger was neither completed nor recovered

- **Found by** models acting as testers of the operator's tools.
- **Symptoms:** a member that was offline from round 2 until after the deletion kept a ledger of 2 rounds. `verify` and `status --check` passed, `log --best` named round 2, and `audit --model` denied the final model. A new disk did not get the ledger at all, so replacing the disks in turn lost it.
- **Cause:** the runner ended a deleted study at once, so no member served or fetched its records, and the supervisor installed no deleted study.
- **Fix** (`consortium/deleted_ledgers.py`): the final members exchange the records over the consortium's links, and check each certificate and rule. Each start checks the database, and asks a majority for later records, because the consortium's ledger may not count the last scores. The file `deleted` has the number of decisions that the ledger needs after its finish, so offline commands report a short one.
- **Rejected:** running the study's peer without models. The catch-up, the backfill, the scrub and the record of a new disk all require models, and every member would have to resume for one that returns.
- **Ledgers that are lost already:** if every other final member replies that it lacks the finish, the site recreates no directory. `status --check` would otherwise fail for good. It also [creates none while that is unknown](bug-empty-deleted-study-fails-every-check.md).
- **Cost:** one new request, which 0.5.0 refuses. Each start reads every deleted study's database once, and sends one request to each member of a majority.
- **Limit:** scores that were committed in the last 30 s before the deletion may be missing from the consortium's count. A member that missed them fetches them, but reports nothing meanwhile.
- **Tests:** `tests/consortium/test_deleted_ledgers.py`, and `test_new_disk_recovers_the_ledger_of_a_deleted_study`.
