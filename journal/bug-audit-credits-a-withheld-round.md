# `audit` credited sites for a round that withheld every tensor

- **Found by:** a model acting as tester, as a lead. Reproduced on real peers.
- **Symptom:** a site whose only update was withheld was listed as a contributor.
- **Cause:** such an entry lists its updates, although it keeps the model.
- **Fix:** a bundle of format 4 skips the secure rounds that keep the model. Earlier bundles verify by their own rule.
- **Cost:** none.
- **Test:** `test_audit_credits_no_site_for_a_round_that_withheld_every_tensor`
