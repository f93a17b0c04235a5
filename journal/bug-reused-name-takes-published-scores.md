# A site with a former site's name inherits its scores of published models

- **Status:** open. No fix was tried.
- **Found by:** a model acting as tester of the clients and connectors.
- **Trigger:** `member remove`, and then `member add --site-id new` under that name.
- **Symptom:** the report lists the former site's score under the new site, whose first score replaces it. Identical submissions gave a baseline a mean of 0.833 and the swarm's model 0.658. `log --csv` also drops the former site's score of a round.
- **Cause:** `_add_scores` (ledger/commands/published_models.py) and `iterate_site_rounds` (site/site_rounds.py) use the name as the key.
- **Proposed fix:** use the site ID, and `SiteNames.get_label` in the CSV.
- **Test:** `test_site_with_the_name_of_a_former_site_does_not_inherit_its_score`, marked as an expected failure.
