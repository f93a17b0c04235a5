# A peer that had not caught up gave final refusals

- **Found by:** a model acting as tester of the client.
- **Symptom:** after a new disk, a member got `not_member` for its update, and `not_committed` for a round that it had just scored. The client discarded the one, and raised for the other.
- **Cause:** both answers state what the ledger lacks, and came from a ledger that was not known to be current.
- **Fix:** `queries.require_known_end` answers 503 first. A former member is exempt, because it never catches up.
- **Cost:** a joiner that nobody has approved gets 503 instead of 403. Its disk equals that of a member that was restored from before its admission, and the members tell it nothing.
- **Test:** `tests/client/test_client_outages.py`
