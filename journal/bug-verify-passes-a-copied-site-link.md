# `verify` passed a copied link to a site, and a study without its token

Found by a model acting as tester of the checks of backups.

| Symptom | Cause | Fix |
|---|---|---|
| The site directory was a link, `cp -a` copied only that, and `verify` passed. | Only paths inside the site were checked. | `data/site-path` keeps the link unresolved, and another link to its target fails. |
| A backup without a study's token passed, and the restored study did not run. | The studies' tokens were taken to be the site's. | They are read too. |
| A moved site with a link at its old path failed as a backup of itself. | The recorded path was not resolved again. | Both real paths are compared. |
| The peer was started by the real path, and a copied link to the site passed. | A link counted as another name for the site. | It fails unless the peer was started through it. |

**Cost.** A copy of a link cannot be told from the link, so `verify` also refuses an alias that the peer does not use. Its error names the site's own path.

**Tests.** `tests/consortium/test_backups.py`
