# The difference of two counts in a report revealed a small one

- **Found by:** a model acting as a reader of the manual.
- **Symptom:** a cohort of 522 beside its 519 adults shows 3 children.
- **Cause:** each count was compared only with the minimum.
- **Fix:** `hide_small_counts` also compares the cells of arrays that may be a set and its subset, and all totals. The curves' class counts are compared with both.
- **Rejected:** comparing all cells with each other would hide most of any histogram.
- **Cost:** one of two unrelated totals is hidden if they happen to differ by less than the minimum.
- **Tests:** the last two of `tests/report/test_content.py`.

A model acting as tester found what stays open: two cells of one array, such as the screened and enrolled patients in `[522, 519, 300]`, or a cell and a count of another shape. Nothing tells such nested counts from two bins of a histogram, most of which a comparison of all cells would hide. No fix was built. `tests/report/test_open_report_bugs.py` has the expected failure.
