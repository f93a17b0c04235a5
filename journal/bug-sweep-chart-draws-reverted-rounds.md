# The chart of a sweep draws reverted rounds

- **Found by:** a model acting as tester of the dashboard.
- **Symptom:** the consortium's page drew a fold's reverted peak of 0.9275 as valid, while `log --best` named 0.887. Estimates were not marked.
- **Cause:** `compute_score_series` dropped `reverted_by` and `estimate_counts`.
- **Fix:** the series omits reverted rounds, as the report does, and the page marks scores with estimates.
- **Cost:** one more field in a suspended study's summary, which 0.5.0 ignores.
- **Test:** `test_comparison_omits_reverted_rounds_and_marks_estimates` in a browser, and tests/report/test_score_agreement.py.
