# The upgrade ended a pending revert, and the next entry pruned its model

**Found by** a model acting as tester of the operator's tools. `bug-mistake-survives-the-upgrade.md` has the fix that caused it.

**How it showed.** A second, deeper revert was pending under 0.3.0. One round after the upgrade, no site had its model. By the same cause, an approved wider `retention` or `secure_aggregation=true` was dropped if an earlier entry had set that key, so the next rounds pruned or were plain.

**Cause.** Nothing shows whether such a proposal precedes the entry about its subject, and the upgrade assumed that it did.

**Fix.** The upgrade assumes neither. The proposal stays pending, so a revert pins its model, but it is never applied, and approving all skips it. Repeating the request or approving its ID signs the marked duplicate. If it has a majority, the first entry of format 4 waits until the duplicate has one too, or approvals are withdrawn. That entry also waits for two contradicting majorities, and a leader that lacks the old entries waits for those. `status` names the commands.

**Rejected.** Applying an approved one: 0.3.0 left approved, redundant proposals pending, which would undo a later correction. Pinning the last old entry's rounds misses a revert that was proposed after it, and all settings.

**Cost.** An upgrade between the approval and the entry of such a change stalls the rounds until its approvers act. An outdated revert retains one model until it is withdrawn.

**Tests.** The last two of `tests/simulator/test_upgraded_proposals.py`, and `tests/ledger/test_restored_settings.py`, which now asserts that no entry selects the proposal, instead of that it has ended.
