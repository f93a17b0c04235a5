# A diverged site below the outlier ratio stopped all secure merges

**Found by** a model acting as tester of the encodings.

**Symptom.** Of five equal sites with secure aggregation, one took steps 400 times the others'. Every round withheld all tensors as `dominant_site`. `divergent_update` called the update merged and suggested a revert, and `withheld_tensors` advised only a lower `sample_count`.

**Cause.** The step was below `max_distance_ratio` and left enough contributors, so no outlier rule excluded it, but it exceeded the exposure rule's limit of 50 in every matrix. The warning took every listed update as merged.

**Fix.** `find_dominant_changes` excludes a change that is over 40 times the rest of its group, if the others have enough contributors. The limit is below 50 because the exposure rule compares rounded norms. The change must dominate both with and without the weights, and exceed the median by the square root of `max_distance_ratio`. `harness/outlier_rules.py` has the rule for the simulator and the history checker. An update is reported as not merged if the entry keeps the model hash, and `withheld_tensors` now also points to the trainer.

**Rejected.** Comparing only the weighted changes would drop a correct site that has half of the samples, and train the model without them.

**Cost.** It is one more rule of ledger format 4. A change of 40 to 50 times the rest of its group was often merged, and is now excluded.

**Not changed.** The tensors are still withheld, with a warning, if too few other sites remain, if the site dominates only through its `sample_count`, or only in some matrices.

**Three further cases.** A second model acting as tester of the encodings showed three studies of one group that never merged, although the other sites could.

| Study | Cause | Fix |
|---|---|---|
| A site with 52% of the samples takes steps 100 times the four others' | It dominated only with its weight | That suffices if its change per sample is also over 10 times the others'. A correct step that is proportional to the data has 1 time theirs. |
| Two of seven equal sites take steps 950 times the others' | The outlier rule counted contributors by exact distances, and the exposure rule by rounded norms | A change is also excluded if 1.2 times its size would leave too few contributors |
| A step of 400 times, with `max_distance_ratio = 1000000` | It was below the ratio's square root | This rule takes the root of at most 1000 |

So a step of 833 to 1000 times the others' is now always excluded, and a raised ratio admits no dominant step. `test_diverged_sites_do_not_stop_the_merge_of_the_other_sites` in `tests/merge/test_withheld_tensors.py` has the three cases.

**Still open.** Its fourth case is expected to fail: a site with 70% of the samples takes steps 50 times the four others', which is 5 times per sample. Its header fits a correct site with more epochs or smaller batches, as under **Rejected**.

**Failed attempt.** A limit of 2 times per sample, instead of 10, passes that case. But it also excludes a correct site, and a step of 3 times per sample still stops the merge. Without any limit, a site whose step is exactly proportional to its data is excluded too.

No rule that reads only the updates separates the two. In a linear regression from zero weights, the heavy site with a learning rate 5.4 times too high had 45.4 times the others' step. With the correct rate and targets 5.4 times as large, it had 45.7 times. The two updates were 0.6% apart, with equal sample and step counts. Excluding both would train a model without 70% of a correct study's data, and merging both would expose the site. So the round still withholds the tensors and warns.

**Tests.** `test_change_that_dominates_a_masked_sum_is_an_outlier` and the two tests after it in `tests/ledger/test_outlier_gaps.py`, and `test_site_that_dominates_the_masked_sum_does_not_stop_the_merge` in `tests/peer/test_contributions.py`.
