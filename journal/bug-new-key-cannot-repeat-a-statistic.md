# A site cannot repeat its statistic after a key replacement

- **Found by:** a model acting as tester of results.
- **Symptom:** a script that calls `submit_statistics` at each start failed after `member replace`, although the site's values were in the total.
- **Cause:** the contributors were compared by key.
- **Fix:** a request succeeds without a command if a former key of the same site ID has submitted, and the layout and the members match.
- **Limit:** it cannot compare the values, because their digest is keyed with the former key. An unkeyed digest would let the members guess them.
- **Test:** `test_site_repeats_its_statistic_after_a_key_replacement`.
