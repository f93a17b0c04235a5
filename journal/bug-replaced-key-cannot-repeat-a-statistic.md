# After a key replacement, a site cannot repeat its statistic

- **Status:** open. No fix was tried.
- **Found by:** a model acting as tester of the clients and connectors.
- **Trigger:** a script starts with `submit_statistics` and `get_statistics`, and its site replaces a lost key.
- **Symptom:** `submit_statistics` raises at every start, although the total has the site's values. So that trainer never trains again.
- **Cause:** `_check_contributors` (peer/statistics.py) compares keys.
- **Proposed fix:** accept the repetition if a former key of the site has submitted, and give a site that is no contributor its own error code.
- **Test:** `test_site_repeats_its_statistic_after_a_key_replacement`, marked as an expected failure.
