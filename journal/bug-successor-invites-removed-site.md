# A successor invited a site that its predecessor had removed

- **Found by** a model acting as tester of the fixes to successors.
- **Symptom:** a study of all sites removed one. `study create --continue-from` without `--members` then proposed a successor of all sites, whose founders get the model. Its output did not mention the site.
- **Cause:** the command asked for `--members` only if the predecessor's proposal had that option.
- **Fix:** it also asks if a site of the consortium has left the predecessor, under any of its keys.
- **Test:** `test_successor_invites_a_removed_site_only_by_name` in tests/consortium/test_successors.py
