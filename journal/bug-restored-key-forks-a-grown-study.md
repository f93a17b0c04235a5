# A key that was restored into a new site directory forked the study that it had founded alone

- **Found by:** a model acting as tester of the operator's tools.
- **Symptom:** after `init`, a copy of the old `identity.key`, `join` and `run`, the founder was the only member again, and committed other models.
- **Cause:** only the first start stored the directory's key, so the unrecorded incarnation from `init` passed as a reboot.
- **Fix:** `init` stores its key, and another key makes the directory count as empty. An unstarted directory of an earlier release counts as empty if the genesis lists the key with another incarnation.
- **Cost:** one more stored value.
- **Test:** `test_key_that_is_restored_into_a_new_site_has_lost_state`
