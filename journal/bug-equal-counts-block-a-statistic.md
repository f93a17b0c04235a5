# An equal small count blocked a statistic after a join

- **Found by** a model acting as tester of the leak fixes, before a release.
- **Symptom.** Three sites pooled `scanners`, and four later pooled `deaths`. One site had the value 2 for both and refused. The others had already submitted, so they waited for a total that never came.
- **Cause.** Any equal nonzero values counted as a [renamed array](bug-combined-totals-reveal-a-site.md). One site's refusal suffices, so the chance grows with the sites and with the pairs of arrays.
- **Fix.** Equal values count only if the distinct ones have 16 significant bits together. One site with such values still prevents the total, so a histogram or a float sum stays protected.
- **Rejected.** A renamed array is equal at every site, and a coincidence at few. But a site cannot tell that to the others without a new command.
- **Test.** `test_equal_small_counts_do_not_block_a_statistic_of_more_sites`.
- **Cost.** As in 0.5.0, a renamed scalar count below 32,768 is not recognized. That case has an expected failure in `tests/peer/test_statistic_exposure.py`.
