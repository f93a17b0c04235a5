# An outdated file of local tensors was accepted after a misspelled name was repaired

- **Found by** a model acting as tester of the core.
- **Symptom:** key B replaced A under a misspelled name and trained. C replaced B under the right name, and its trainer continued from A's file without an error.
- **Cause:** the search for the site's last merged round followed no replacement once a key with the same name had been merged.
- **Fix:** the keys in a chain of replacements between two keys of that name count too.
- **Rejected:** counting every replaced key. A returning site that replaces an unrelated one would then have its own current file refused.
- **Cost:** the ledger cannot tell a misspelled name from another site that replaced this one and was replaced by it again. The returning site's file is refused as outdated in that case too.
- **Test:** `test_returning_name_inherits_the_last_merged_round_only_from_its_own_replacement`
