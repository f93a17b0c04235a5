# A site just below the outlier ratio stopped merges

**Found by** the model that fixed [the diverged site](bug-one-diverged-site-stops-all-merges.md).

**Symptom.** With `min_updates = 4`, five sites took steps of 1, 1, 2, 2 and 1,500 units. The round excluded all as `too_few_updates`.

**Cause.** The outlier rule compares with the median, and the contribution rule with each update. The largest step was no outlier, but made the steps below the median negligible.

**Fix.** `find_blocking_sites` excludes the fewest largest changes whose removal gives a sum enough contributors: first each group's masked sum, and then the model. Each must exceed the median by the square root of `max_distance_ratio`; below that, the negligible updates are farther from the median, and the refusal stays. The rule starts after a study's first entry of format 4. `harness/outlier_rules.py` has it for the simulator and the history checker.

**Rejected.** Excluding every update that makes a nearer one negligible would drop a large site from rounds that merge well with it. Counting the small updates as contributors would expose the large one.

**Cost.** Such a site is now an `outlier` in a round that had merged nothing, or had left out its group. Whether it is one can depend on how many sites submit.

A secure sum that has enough contributors with such a site was [a third bug](bug-diverged-site-stops-secure-merges.md).

**Tests.** `tests/ledger/test_outlier_gaps.py`, and `test_site_below_max_distance_ratio_does_not_stop_the_merge` in `tests/peer/test_contributions.py`.
