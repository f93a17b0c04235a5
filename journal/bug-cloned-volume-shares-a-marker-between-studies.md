# A trial study on a cloned volume made the original count as rolled back

- **Found by:** a model acting as tester of the markers.
- **Symptom:** the untouched sites reported `lost_majority` at their first start.
- **Cause:** the marker's name did not have the study.
- **Fix:** it has. The first start renames the marker of `init`, so no outdated one remains.
- **Cost:** if the clone starts first, the original's first start counts as a reboot.
- **Test:** `test_votes_of_a_block_level_copy_in_another_study_are_no_rollback`
