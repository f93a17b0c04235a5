# A site that a study had removed got back in without a vote

- **Found by** models acting as testers of maintenance, of the agent and of the recorded load runs.
- **Symptom:** members with new disks approved the site's admission. A key replacement under a new name readmitted it. A replacement in the same round cancelled its approved removal.
- **Cause:** the reconciler planned from a study's ledger at round 0, and signed that plan with the current generation. It looked for the removal only by site ID. Its automatic `ReplaceMember` contradicted the operator's approval, and so withdrew it.
- **Fix:** `MembershipPlan` is a function of the two ledgers. The reconciler confirms both logs, and computes one command from the state to which it applies. `find_site_keys` follows site IDs and replacements. The plan has nothing that contradicts an approved request of the operators.
- **Failed attempt:** one check over all connected keys. If a replaced key returns while its replacement is a member, that member hid the removal, so the keys of one site ID are checked too.
- **Limit:** a removal without a majority still yields to the consortium's, because format 5 gives the two different proposal IDs. A request between the replacement and the new key's admission is refused, where it used to succeed without effect. A wrong approval that 0.5.0 has signed looks like an operator's, and stays until it is withdrawn.
- **Cost:** one poll of the study's majority before each automatic command.
- **Tests:** `tests/consortium/test_membership_plan.py`, and `test_new_disks_do_not_approve_a_late_joiner_that_the_study_has_removed` in `tests/simulator/test_consortium_members.py`. The consortium's simulator now removes sites from studies, and checks that no member approves them again.
