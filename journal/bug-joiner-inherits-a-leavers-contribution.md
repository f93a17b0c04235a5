# A new site's trainer refused to start if another site left in the entry that admitted it

- **Found by** a model acting as tester of the core. The second symptom was found by reading the code.
- **Symptom:** one entry applied `member add` and an unrelated `member remove`. The new site's callback raised "this site has contributed before", because it had no file of local tensors. Conversely, a site that was replaced twice under other names, without a merge in between, counted as new, so a missing file went unnoticed.
- **Cause:** the peer took every key that left in the entry of a key's admission for its predecessor, and looked back only one admission.
- **Fix:** it reads those entries, and follows their `ReplaceMember` changes back to a key that was merged.
- **Cost:** `/v1/tensor-catalog` reads one entry for each such admission, until the site's first merge.
- **Tests:** the last two in `tests/api/test_site_history.py`
