# `verify` passed a backup without its studies or its key

Found by a model acting as tester of the operator's tools.

**Symptom.** With `studies/` as a symbolic link, `cp -a` copied only the link, and `verify` read the running site's studies through it. A standalone site's backup also passed with an empty or missing `identity.key`.

**Cause.** `verify` checked whatever its paths led to, and only the ledger and the models.

**Fix.** `site/backups.py` reads the key and the tokens, and compares the key with the database's owner. Each start stores the site's real path in `data/site-path`. In a directory at another path, `verify` fails on each needed link that leads to the same target as the original's.

**Rejected.** Refusing every link would fail the running site, and a backup whose link leads to its own copy of the other disk. The identity of `data/` cannot tell a copy whose `data/` is the link, because that directory is the original.

**Limit.** A backup of a site that only earlier releases have started has no such record, so its links are not checked.

**Tests.** `tests/consortium/test_backups.py`. The stored site of format 1 has no tokens, so its test now writes them before `verify`.
