# The difference of two counts in a report revealed a small one

- **Found by:** a model acting as a reader of the manual.
- **Symptom:** a cohort of 522 beside its 519 adults shows 3 children.
- **Cause:** each count was compared only with the minimum.
- **Fix:** `hide_small_counts` also compares the cells of arrays that may be a set and its subset, and all totals. The curves' class counts are compared with both.
- **Rejected:** comparing all cells with each other would hide most of any histogram.
- **Cost:** one of two unrelated totals is hidden if they happen to differ by less than the minimum.
- **Tests:** the last two of `tests/report/test_content.py`.

## Two cells at different positions

- **Found by** a model acting as tester of the report.
- **Symptom:** the screened and enrolled patients in `[522, 519, 300]`, or a cell beside a count of another shape, showed a difference of 3.
- **Cause:** nothing tells such nested counts from two bins of a histogram, so they were not compared.
- **Fix:** the array is rounded to multiples of the minimum, and labeled in all three formats. A histogram keeps every bin, and the arrays with the fewest cells stay exact.
- **Rejected:** rounding only the close cells, which the total and the other cells give back. Rounding every count, which makes a cohort's size inexact without need.
- **Cost:** most histograms with many bins are rounded, by up to 5 per bin by default, and so are two classes of nearly equal size. `statistics show` and `--min-count 1` give the exact counts.
- **Tests:** `tests/report/test_close_counts.py`

## The rounding reached disjoint categories

- **Found by** a model acting as tester of this fix.
- **Symptom:** a cohort of 1,041 with the sexes `[525, 516]` showed `[530, 520]`.
- **Cause:** every two cells were compared, although the difference of two disjoint categories counts nobody.
- **Fix:** the cells of an array whose total equals a scalar count are not compared with each other.
- **Rejected:** taking two arrays with equal totals for partitions, because nested counts and their split by sex have equal totals too. Not comparing two partitions of one cohort, because metastases can be a subset of stage IV.
- **Remaining cost:** in 300 simulated cohorts of 2,000 with five variables of 2 to 6 categories, 19% of the arrays are rounded instead of 28%, and 81% of the reports have one instead of 96%. With 20,000 patients, it is 3% and 14%. The counts do not show which closeness is chance, so keeping these exact would reopen the leak.
- **Test:** `test_cells_that_add_up_to_a_scalar_count_are_not_compared_with_each_other`
