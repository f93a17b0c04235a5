# A backup that is copied over the site undoes revocations

**Found by** a model acting as tester of the fix in `bug-revoked-code-keeps-running.md`.

**How it showed.** An upgraded site revoked code and a token, and ran `cp -a backup/. site` with a backup of 0.5.0. The agent ran the code, and the token downloaded a model.

**Cause.** That backup has no `permissions.json`, so the site's own stayed, and matched itself.

**Fix.** Every revocation leaves a `.revoked` file, which no earlier backup has and so none overwrites. Only `code approve` removes the one of code.

**Rejected.** Suspending the permissions whenever `data/` is a copy, which would stop a site that has only moved its data disk.

**Cost.** One empty file per revocation. An approval with 0.5.0 does not remove it, so a site that returns to 0.5.0 and approves revoked code there must repeat that after its next upgrade.

**Test.** `test_copy_over_the_site_undoes_no_revocation` in `tests/training_code/test_permissions.py`.
