# A full leader is elected again if the other members are outbound-only

- **Found by** a model acting as tester of the core.
- **Symptom:** an approved resume was not applied. The only site with an address, whose disk and reserve were full, resigned and led again over 60 times. Since an [earlier fix](bug-full-leader-ignores-later-approvals.md), one proposal also stopped the rounds of such a study.
- **Cause:** the first turn belongs to the first voter with an address, even if it has just resigned.
- **Fix:** it delays its next campaign in that round, as after a resignation for a bad link.
- **Failed attempts:** none.
- **Cost:** if no other member can lead, the round waits for that delay although space was freed.
- **Test:** `test_outbound_only_majority_replaces_a_leader_without_space`
