# One change has two proposal IDs after the upgrade

**Found by** a model acting as tester of the proposal fixes. `bug-mistake-survives-the-upgrade.md` has the fix that caused it.

**How it showed.** During a rolling upgrade, two of three sites asked for one setting, and each proposal had one approver. A correction was not renewed if its mistake was approved under 0.3.0, and applied under its marked ID.

**Cause.** The mark is part of the ID. A site reused the unmarked proposal only if it was pending there at the time of the request.

**Fix.** A site that approves the marked proposal also approves the unmarked one when it sees it. A withdrawal of either covers both, and a correction knows its mistake under both IDs. An entry applies at most one, because it ends the other.

**Rejected.** Moving the approval instead of adding one could take the majority from an approved proposal while some approvers are offline.

**Cost.** The list shows both proposals until one is applied, and a site must be online to add its approval.

**Tests.** `tests/simulator/test_upgraded_proposals.py`.

**A remainder.** A model acting as tester of this fix withdrew the marked ID after the unmarked one was applied, and got `superseded` instead of 422. The answers looked up only the given ID among the applied proposals. They now resolve it to the applied one, for approvals too. `test_withdrawal_of_a_change_that_was_applied_under_its_other_id_is_refused` shows it.
