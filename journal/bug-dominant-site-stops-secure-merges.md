# A site that dominated its group stopped all secure merges

- **Found by** a model that listed the limits in the manual.
- **Symptom:** with 65 or more members, a site with 52% of the samples and steps that grow with its data made every round withhold every matrix as `dominant_site`. So did a large site that diverged.
- **Cause:** a group's sum must not be nearly one site's step, and the only remedy was to merge nothing.
- **Fix:** format 6 lowers that site's sample count until its weighted step is at most 25 times the rest of its group ([the design](update-weights.md)).
- **Tests:** `test_consortium_in_several_groups_is_merged_if_its_steps_grow_with_the_data`, `test_diverged_sites_do_not_stop_the_merge_of_the_other_sites` and `tests/peer/test_update_weights.py`.
- **Cost:** that site weighs less than its samples. The round in which the limit begins or changes uploads twice. A format 5 study needs `study upgrade`.
- **Unchanged:** the limit covers a site's matrices together. One matrix that a site dominates 50-fold is still withheld, because the other sites hardly train it.
