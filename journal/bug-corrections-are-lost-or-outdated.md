# A correction is lost with a restart, or is renewed when it should not be

**Found by** models acting as testers of proposals and of the core, as finds and as leads.

| How it showed | Cause | Fix |
|---|---|---|
| After a restart, a site did not renew its correction. | It was only in memory. | It is stored under the signature of its approval record, so a backup renews nothing after a later request. |
| A correction back to the value in effect reappeared any number of rounds later, when a majority chose the other value. | It had no proposal, and no end. | It ends two rounds after its mistake has lost the last approver. |
| A renewal was invalid after an approved change, and waited. | Renewals skipped the check for incompatible changes. | They pass it, and are signed before a request is checked. |
| A correction of two mistakes was renewed only after the first. | The renewal was no correction. | It keeps the remaining mistakes. |
| Approving all undid a concurrent correction of the same site. | It selected before the lock. | It selects under the lock. |
| `proposal approve` of an applied ID left the site's opposite approval. | It returned at once. | It withdraws that approval while the change is in effect. |

**Cost.** A request that makes or ends a correction takes one more synced write.

**What remains.** A site that loses its disk keeps the correction's approval, but does not renew it: the mistake then stays, and the site repeats its request. No rule on the present records fixes that. A site that asked for 10 and then for 1 has the same approvals in its record as one that only asked for 1, and the members keep only the newest record. The first must renew after an entry sets 10, and the second must not, or any superseded proposal could fire later. So the corrections would have to be signed and stored on a majority, and each expiry too, which today is a local write: otherwise a replaced disk would revive an expired correction. That adds a kind of record, and signatures without a request, to every correction. It was not built, because the site sees the applied mistake, and one request replaces the renewal. `test_correction_is_renewed_after_the_loss_of_the_disk` is expected to fail.

**Tests.** `tests/simulator/test_corrections.py` and `tests/protocol/test_correction_rules.py`. The simulator's seeds from 200000 on check renewals under faults.
