# A key replacement ends the approvals of a site's removal

- **Found by:** a model acting as tester of consortia.
- **Symptom:** some operators had approved a site's removal from a study. The consortium replaced that site's key, the new key joined the study, and the approvals were gone.
- **Cause:** the study follows the replacement by removing the old key. That entry, or the approval for it, ends every other proposal about the key.
- **Fix (format 6):** the ledger keeps such approvals as `deferred_removals`. Once the site is a member again, each approver's peer approves the removal of its current key, and withdraws the deferred approval in the same command.
- **Tests:** `test_approvals_of_a_removal_without_a_majority_outlast_a_key_replacement`, `tests/ledger/test_deferred_removals.py`.
- **Limits:** `proposal list` does not show an approval while it is deferred. A study of format 5 still loses it.

## Why the ledger got no site IDs

The plan had publishers, scores and removals name a site ID, and gave `AddMember` a `replaced_key`. None of that was built.

| Planned | Why not |
|---|---|
| One ID for both kinds of removal | The entry that removes the old key still ends the proposal, so the approvals would last only one round longer. |
| `replaced_key` | Only the consortium's ledger has all links between keys. Each peer reads it, so the one function `find_site_keys` decides. A successor's founder gets its [account](bug-private-study-has-one-predecessor.md) from there too. |
| Site IDs of publishers and scores in the state | A peer that starts from a checkpoint lacks the earlier admissions, so an upgrade cannot compute the site IDs that the log defines. The state would get a second, different definition. Members follow the protocol, and every release of format 6 refuses to sign another site's retraction and separates the scores by their signers. Format 5 needs that code anyway. |
