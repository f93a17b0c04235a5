# A site that never agreed sent an unmasked update

- **Found by:** a model acting as tester of the manual's caveats.
- **Symptom:** a majority removed a stopped site, turned secure aggregation off, and added the site again. Its next update was plain.
- **Cause:** only the members of that moment had to approve, and `require_secure_aggregation` was off by default.
- **Fix:** without that key, a peer refuses plain updates unless its key was a member of the round that last turned secure aggregation off (`masking/consent.py`). A peer that started from a checkpoint waits for the older entries, unless its state shows that the study was never secure.
- **Rejected:** requiring consent only of sites that were members of a secure round. A joiner may have been told that the study is secure, and the ledger cannot show what it relied on.
- **Cost:** every later joiner and replaced key of such a study needs `require_secure_aggregation = false` once.
- **Test:** `tests/peer/test_earlier_sums.py`
- **Sibling:** a successor has new keys and no history, so such a site sent plain updates there. `genesis --continue-from` now names the founders without consent, and needs `--allow-setting-changes`. A tester of the encodings found that the refusal of another setting hid this one, and advised that flag. It now comes first, and with the flag the output names the founders. The same test shows both.
