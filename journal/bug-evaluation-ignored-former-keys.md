# An evaluation ignored the metrics of the site's former keys

- **Found by** a model acting as tester of the core.
- **Symptom:** after `member replace`, the response of `PUT /v1/rounds/1/evaluation` had 1 of the site's 21 metrics, and the site could store 41 despite the limit of 32.
- **Cause:** both read the reports of the current key only.
- **Fix:** both use the site's scores as `GET` does.
- **Cost:** the request indexes every site's scores of that model. It was not measured.
- **Test:** `test_response_and_metric_limit_count_the_evaluations_of_a_former_key`
