# A running study does not learn its members' new addresses

- **Found by:** a model acting as tester of consortia.
- **Symptom:** the only site with an address in a study moved. The consortium learned that through other sites, and the study stalled until its outbound-only members restarted.
- **Cause:** a study's peer took its seeds from the consortium's ledger only at its start.
- **Fix:** it asks for them whenever it has no quorum (`ConsortiumView.list_seeds`).
- **Test:** `test_new_address_reaches_a_study_whose_other_members_are_outbound_only`.
- **Cost:** none while a study has a quorum.
