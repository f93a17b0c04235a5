# The AUC's interval covered too little

- **Found by:** a model acting as tester of the results.
- **Symptom:** 90% coverage with 10 positives whose scores are wider than the negatives'. Scores in a narrow range had an interval without their AUC.
- **Cause:** a small class often has no sample from its tail, so DeLong's variance is too small, and Newcombe's assumes equal shapes. The interval ignored the binning error.
- **Fix:** see the table. Both bounds also move outward by `max_binning_error`.

The lowest coverage among 90 binormal cases of 2,000 runs, on exact scores:

| Variant | Lowest coverage | Width, median and largest |
|---|---|---|
| Before | 0.907 | 1 |
| Student's quantile in DeLong's interval | 0.921 | 1.04, 1.15 |
| Hanley and McNeil's variance with the smaller class as the wider one | 0.928 | 1.04, 1.50 |
| Both | 0.948 | 1.13, 1.50 |

With 200 positives, the second change widens an interval by 15% that already covers enough. So it has its full effect up to 30 samples, and then fades. With that, and on histograms, 103 of 105 cases of 1,000 new runs covered at least 0.953. The other two gave 0.933 and 0.944, and 0.952 and 0.948 in 10,000 further runs.

- **Cost:** the median case covers 0.985. Truly tied scores, such as five grades, get a much wider interval, because a histogram cannot tell them from close ones.
- **Tests:** the last two of `tests/report/test_roc.py`.
