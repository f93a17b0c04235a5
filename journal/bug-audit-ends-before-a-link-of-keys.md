# `audit` certified a corrected score, and counted its site twice

- **Found by** a model acting as tester of the core.
- **Symptom:** a site's new key was admitted under a misspelled name, left, returned under the right one, and corrected the site's score. The API listed one site with the correction. `audit` and `verify --bundle` listed two, one with the old value.
- **Cause:** the bundle ended at the first admission of each scoring key, before the entry that linked the two keys.
- **Fix:** it continues to the last entry that changes which of the scoring keys belong to one site.
- **Cost:** such a bundle is longer, and `audit` reads the entries that change the members once more.
- **Test:** `test_audit_continues_to_the_entry_that_links_two_scoring_keys`
