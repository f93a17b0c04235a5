# `verify` passed a backup without a deleted study's ledger

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** a backup without the directory of a deleted study passed, although that ledger stays, and the audit of a successor needs it.
- **Cause:** `verify` expected no deleted study, because a site rightly has no directory if no member has the ledger.
- **Fix:** the peer lists the deleted studies that it has stored in `data/deleted-studies`, and `verify` needs those. A name leaves the list once no other member has a ledger that the site has lost or archived.
- **Rejected:** a list of the lost ledgers instead would fail the backups of 0.5.0, and every backup while a member of that release does not reply.
- **Limit:** a new disk does not list a deleted study until it has the directory again. `status --check` fails meanwhile.
- **Test:** `test_backup_without_a_deleted_study_fails_unless_no_member_has_its_ledger`.
