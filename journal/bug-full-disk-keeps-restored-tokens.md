# A restore onto a full disk kept the restored tokens permanently

- **Found by** a model acting as tester of backups and restores.
- **Symptom:** the start could not [replace the tokens](bug-restore-revives-site-tokens.md). After `confirm-permissions --yes`, which the manual prescribes, no later start did. No release had the bug.
- **Cause:** only `permissions.json` recorded the pending replacement. The confirmation rewrites it, and `run --restored` cannot write it on a full disk.
- **Fix:** such a start leaves the empty file `restored-tokens`, which only a replacement removes.
- **Test:** `test_later_start_replaces_the_tokens_that_a_full_disk_has_kept`.
