# A leaver could not hand over if the only relay's disk was full

- **Found by** a model acting as tester (privacy).
- **Symptom:** a removed site had the last copy of a model, and the only member with an address had a full disk. The leaver stayed `leaving`, and two outbound-only members with free space warned `model_lost`.
- **Cause:** an attempt to fix bug-former-member-keeps-relays.md stopped relaying a former member's heartbeats and chunks, so a directly linked member had to store each model first.
- **Fix:** that attempt is undone.
- **Cost:** bug-former-member-keeps-relays.md is open again.
- **Test:** `test_outbound_only_leaver_hands_over_the_only_copy_of_a_large_model`
