# The check before a disk replacement counted the copies of removed sites

- **Found by** a model acting as tester of the fixes for a consortium's members.
- **Symptom:** three sites finished a study, and the consortium removed two of them, whose peers kept running. `status --check` passed at the third, which had no model after "Replace a disk". With one site removed, the new disk never voted again. Release 0.5.0 has the first fault. The second came with the fix that makes a finished study ignore removed keys.
- **Cause:** the gateway dropped a removed key's messages, but the survey of copies still called that key and counted its reply. So did the poll for the scores.
- **Fix:** neither counts a key that the gateway ignores. The survey also decides evictions and a new disk's vote.
- **Cost:** the check fails in a finished study whose remaining members are no majority without this disk, whether or not the removed peers run.
- **Test:** `test_disk_check_counts_no_copy_of_a_removed_site` in `tests/consortium/test_former_members.py`
