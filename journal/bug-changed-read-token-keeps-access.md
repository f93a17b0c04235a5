# The former holder of a changed read token still reads the studies

**Found by** a model acting as tester of the access rights.

**How it showed.** The operator changed the site's `read.token` and restarted the peer. A token that the dashboard had given to its old holder still opened a study's new entries.

**Cause.** The dashboard's links carried each study's own `read.token`.

**Fix.** A link's token is an HMAC of the study's `read.token`, keyed with the site's two tokens, because either opens the dashboard. A change of any of the three invalidates it.

**Cost.** A bookmark of such a link ends with that change. Tokens that 0.5.0 has handed out stay valid until the study's `read.token` is changed.

**Test.** `test_changed_site_token_invalidates_the_links_of_the_dashboard` in `tests/agent/test_revocation.py`.
