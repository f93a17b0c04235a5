# A correction is lost with a restart, or is renewed when it should not be

**Found by** models acting as testers of proposals and of the core, as finds and as leads.

| How it showed | Cause | Fix |
|---|---|---|
| After a restart, a site did not renew its correction. | It was only in memory. | It is part of the approval record (`bug-correction-is-known-only-to-its-site.md`). |
| A correction back to the value in effect reappeared any number of rounds later, when a majority chose the other value. | It had no proposal, and no end. | It ends two rounds after its mistake has lost the last approver. |
| A renewal was invalid after an approved change, and waited. | Renewals skipped the check for incompatible changes. | They pass it, and are signed before a request is checked. |
| A correction of two mistakes was renewed only after the first. | The renewal was no correction. | It keeps the remaining mistakes. |
| Approving all undid a concurrent correction of the same site. | It selected before the lock. | It selects under the lock. |
| `proposal approve` of an applied ID left the site's opposite approval. | It returned at once. | It withdraws that approval while the change is in effect. |

**Cost.** Approval records grow by their corrections, and a correction back to the value in effect lasts only two rounds beyond its mistake.

**Tests.** `tests/simulator/test_corrections.py` and `tests/protocol/test_correction_rules.py`. The simulator's seeds from 200000 on check renewals under faults.
