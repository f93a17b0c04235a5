# A corrected score was attributed to a site that had used its site's name

- **Found by** a model acting as tester of the core.
- **Symptom:** X scored and left. Y joined under X's name by mistake, and returned under its own. X returned with a new key and corrected the score, but the old value was listed for Y.
- **Cause:** the fix of bug-renamed-site-revives-a-corrected-score.md made every link permanent, including one that only a name supported.
- **Fix:** `ledger/key_links.py` has one rule, which uses the entries' changes. A replaced key follows a replacement of its name or site. Any other former key follows the last key that was admitted under its name, or that returned to its site. This is a rule of ledger format 4.
- **Cost:** one link per former key in the snapshot. A snapshot without them is replayed. bug-reused-name-takes-a-renamed-sites-score.md stays open.
- **Tests:** `test_removed_key_is_corrected_after_two_keys_have_taken_its_name[6]`, and the property test `test_each_site_counts_once_with_its_last_score_across_keys_and_names`
