# Metric names that contain the round blocked the event loop

**Found by** a model acting as tester of the client.

**Symptom.** With names such as `round_17/dice_3`, each commit blocked every peer for longer: 1.5 s by round 100.

**Cause.** `score_dropped` decoded each sampled model's scores once for every name ever reported.

**Fix.** It decodes each sampled model once, and visits only the names that it has.

**Cost.** None from this fix. The same change makes the warning read the 32 newest scored models after each commit, besides its sample. Not measured.

**Test.** `test_work_per_commit_is_independent_of_the_number_of_metric_names` in `tests/api/test_score_warning.py`.
