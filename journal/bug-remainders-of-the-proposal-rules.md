# Remainders and regressions of the rules for proposals and records

**Found by** a model acting as tester of those rules.

| How it showed | Cause | Fix |
|---|---|---|
| After the upgrade, a corrected score got 200 and was dropped. | The recorded sequence was read before the wait for missing entries. | It is read after that wait. |
| A correction to a revert that was applied earlier left the mistaken revert approved. | The answer `applied` came before any withdrawal. | It withdraws the site's other reverts, and says so. |
| Of `merge=median` and `secure_aggregation=true`, a hash chose one, and the other fired later. | They share no subject, but are invalid together. | A change is refused if it is invalid after those that the site or a majority approves. Approving all skips both. |
| A mistake that was corrected before the upgrade stayed pending, and approving all applied it. | Format 3 does not show whether a proposal precedes a change of its key. | Its proposals about a key that differs from the genesis end. |
| A correction back to the value in effect was not renewed once the other sites applied the mistake. | It approved no proposal, so nothing remembered it. | It is remembered like any correction. |
| One member's deferred removal of itself blocked a majority's `finish`. | `finish` waited for every approved proposal. | It does not wait for that one. |
| A site could not remove itself while its replacement waited. | Its removal counted as one of two contradicting majorities. | A member's own removal is exempt. |
| `resume` in a finished study answered `applied`. | "Not paused" counted as resumed. | A finished study is not resumed. |
| In a finished study, a replaced disk refused scores after a reboot while a member was away. | No entry records that disk, so `confirm-disk` refused it. | There, `confirm-disk` at the running peer confirms a disk that has read all records, and was only rebooted or moved since. |

A change that becomes invalid only after its approval still waits, with its reason in `proposal list`, and applies once it is valid again (`proposal-invariants.md`).

**Cost.** The upgrade also ends current proposals about a changed key, which must be repeated. Each request is validated together with the approved changes. Not measured.

**Tests.** The last six of `tests/simulator/test_proposal_requests.py`, the last two of `test_score_copies.py`, and the upgrade cases of `tests/ledger/test_generations.py`.
