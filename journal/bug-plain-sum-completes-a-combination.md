# A plain sum completed a combination of masked sums

- **Found by** a model acting as tester of secure aggregation.
- **Symptom:** a masked sum of seven updates, a masked sum of three of them and a plain sum of three others gave the seventh, which its site had only sent masked.
- **Cause:** a plain round compared its sum with one earlier masked sum at a time.
- **Fix:** it applies the bound of bug-three-sums-reveal-a-masked-update.md too.
- **Cost:** that bound's refusals also occur after secure aggregation is turned off. The round's owners still receive the plain updates, to which all sites of the masked sum have agreed.
- **Test:** `test_plain_sum_is_compared_with_combinations_of_masked_sums`
