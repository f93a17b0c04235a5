# Archiving an abandoned study ends the rule for first sums

- **Found by:** a model acting as tester of consortia.
- **Symptom:** a secure study of four sites was abandoned, and each site archived its directory, as the manual asks. Three of them could then merge a secure study from the same initial model. The difference of the two first sums can be the fourth site's update.
- **Cause:** the rule compares only the directories in `studies/`. The peer recreates those of other studies, but not an abandoned one's.
- **Fix:** before it marks the directory, the peer copies the genesis to `abandoned-studies/NAME/` in the site directory. The rule treats that record as a study whose first sum has unknown sites. No command writes its output there: a later test round overwrote the record with `export --output`, which made every proposal of a study fail.
- **Test:** `test_secure_study_cannot_reuse_the_initial_model_of_an_archived_study`.
- **Cost:** after the archiving, even the same sites need another initial model for a secure study, and a sibling fold no longer lowers `min_first_updates` by itself.
