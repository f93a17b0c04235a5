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
