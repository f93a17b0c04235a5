# A readmitted site stays `removed` without saying that it needs a seed

- **Found by** a model acting as tester of the core.
- **Symptom:** all members that a removed site knew had left. After the approval of its readmission, it reported `removed` without a warning.
- **Cause:** it knows no address of a current member, so it never learns of the approval.
- **Fix:** the members of its group dial a former member once its readmission is approved.
- **Still open:** nobody can dial an outbound-only site. A site that was offline during its removal is not dialed either: the members cannot know whether it has learned of that, and its address may have passed to another organization. Both need an address in `seeds`, which the second one's `no_quorum` warning says.
- **Test:** `test_former_member_without_seeds_learns_its_state_after_all_known_members_were_replaced`; the case of the removal is expected to fail.
