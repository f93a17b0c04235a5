# `verify` passed a copied link to a site, and a study without its token

Found by a model acting as tester of the checks of backups.

| Symptom | Cause | Fix |
|---|---|---|
| The site directory was a link, `cp -a` copied only that, and `verify` passed. | Only paths inside the site were checked. | `data/site-path` keeps the link unresolved, and another link to its target fails. |
| A backup without a study's token passed, and the restored study did not run. | The studies' tokens were taken to be the site's. | They are read too. |
| A moved site with a link at its old path failed as a backup of itself. | The recorded path was not resolved again. | Both real paths are compared. |

**Limit.** If the peer was started by the real path, a link to the site counts as another name for it, and passes.

**Tests.** `tests/consortium/test_backups.py`
