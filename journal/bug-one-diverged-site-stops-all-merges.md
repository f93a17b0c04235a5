# One diverged site stopped every merge

**Found by** a model acting as tester of the core.

**Symptom.** One of seven sites took 3,000 times the others' step in its matrices. Every round excluded all sites as `too_few_updates`, also with `median`, and the study finished with its initial model.

**Cause.** The outlier rule compared `distance`, in which BatchNorm statistics reduced that ratio to 300. The contribution rule compared `matrix_distance`, and found the six healthy updates negligible.

**Fix.** `find_matrix_outliers` applies `max_distance_ratio` to `matrix_distance` too. Its median covers only the updates that change a matrix, and needs three of them. The rule starts after a study's first entry of format 4. Entries of that format show `matrix_distance`, and the simulator and the history checker apply the rule with their own code.

**Cost.** If at least half of those updates change their matrices 1,000 times less than the rest, the rest is now excluded, as it always was without BatchNorm.

A site just below the ratio was [a second bug](bug-site-below-the-outlier-ratio-stops-merges.md).

**Tests.** `tests/ledger/test_outlier_gaps.py`.
