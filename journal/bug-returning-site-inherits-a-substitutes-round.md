# A returning site inherits its substitute's last merged round

- **Found by** a model acting as tester of the storage.
- **Symptom:** another site replaced a site and trained. The first returned with a new key, and its trainer refused its current local tensors as outdated.
- **Cause:** a regression of [an earlier fix](bug-outdated-local-tensors-after-a-repaired-name.md). A repaired misspelling has the same entries.
- **Still open:** the ledger cannot distinguish them. Undoing the fix would accept outdated tensors silently, whereas an `.accept` file ends the refusal without a loss.
- **Test:** the expected failure in `test_returning_name_inherits_the_last_merged_round_only_from_its_own_replacement`
