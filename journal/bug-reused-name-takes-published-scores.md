# A site with a former site's name inherited its scores of published models

- **Found by:** a model acting as tester of the clients and connectors.
- **Trigger:** `member remove`, and then `member add --site-id new` under that name.
- **Symptom:** the report listed the former site's score under the new site, whose first score replaced it. Identical submissions gave a baseline a mean of 0.833 and the swarm's model 0.658. `log --csv` also dropped the former site's score of a round.
- **Cause:** `add_scores` (ledger/commands/published_models.py) and `iterate_site_rounds` used the name as the key.
- **Fix:** the state cannot change in format 5. So once two sites have had one name, the API, `model list` and the report recompute the scores from the log's signers (`site/published_scores.py`). The CSV labels the second site with its ID.
- **Cost:** in such a study, each request about published models reads the whole ledger.
- **Audit bundles** separate the scores in the same way. 0.5.0 recomputes the summary, so it refuses such a bundle. No bundle is both right and accepted there, because it forbids further fields. A bundle with the state's table still verifies.
- **Left for format 6:** evaluators' scores are still by name.
- **Tests:** `test_site_with_the_name_of_a_former_site_does_not_inherit_its_score`, `test_rows_of_a_round_separate_two_sites_with_one_name` and `test_scores_and_retraction_follow_the_site_after_a_key_replacement`, and `tests/cli/test_audit_published_scores.py`.
