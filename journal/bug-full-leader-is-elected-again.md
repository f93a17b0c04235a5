# A full leader is elected again if the other members are outbound-only

- **Found by** a model acting as tester of the core.
- **Symptom:** an approved resume was not applied. The only site with an address, whose disk and reserve were full, resigned and led again over 60 times.
- **Cause:** the first turn belongs to the first voter with an address, even if it has just resigned.
- **Still open:** a delay of its next campaign, as after a resignation for a bad link, was not attempted.
- **Test:** the expected failure `test_outbound_only_majority_replaces_a_leader_without_space`
