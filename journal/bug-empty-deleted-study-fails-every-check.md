# An empty directory of a deleted study failed every check

- **Found by** a model acting as tester of backups and restores.
- **Symptom:** disk replacements under 0.5.0 had lost a deleted study's ledger, and one member still had its beginning. The first site that upgraded created an empty directory, with which `status --check` and `verify` failed for good. No release had the bug.
- **Cause:** a member that did not reply, such as one of 0.5.0, counted as a possible source.
- **Fix:** a site creates the directory only once a member has replied that it has the finish, and warns until then. The warning for an incomplete ledger says how to end it if no member has the rest.
- **Test:** `test_site_creates_no_directory_until_a_member_has_the_ledger`.
