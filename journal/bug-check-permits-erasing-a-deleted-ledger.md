# `status --check` permitted erasing the last copy of a deleted study's ledger

- **Found by** a model acting as tester of backups and restores.
- **Symptom:** two of three members had lost their copies, while running or by a disk replacement under 0.5.0. The check passed at the third, whose disk replacement then lost the ledger.
- **Cause:** the check asked no member about a deleted study, and a member read its copy only at its start.
- **Fix:** the check makes the members read their copies, and needs as many as for a finished study. A member that finds a loss fetches the records again.
- **Cost:** a member of 0.5.0 confirms nothing, so at a site with a deleted study, the check fails until enough members have upgraded. `--no-verify` is unaffected. If every other member has left, the operator must move the directory to an archive.
- **Tests:** `test_check_before_an_erasure_*` in `tests/consortium/test_deleted_ledgers.py`.
