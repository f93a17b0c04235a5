# Only a site's own disk knows its corrections

**Found by** models acting as testers of proposals, as a find and as a lead. All three cases were reproduced in the simulator.

**How it showed.** The other sites applied a mistake that a site had corrected, and then:
- a site that had lost its disk did not renew the correction;
- nor did one that started from a checkpoint, which skips the entry with the mistake;
- while the site was offline, retention pruned the model of its corrected revert, so the renewal could never apply.

**Cause.** Corrections were a local value. No rule on the other records can replace them: a site that asked for 10 and then for 1 has the same approvals as one that only asked for 1.

**Fix.** The approval record carries the corrections, so they have its order and its copies, and follow a change of the members. An expiry is a new record, so a new disk does not revive it. Whether a mistake was applied is read from the state. A leader pins the target of each revert that its site would renew.

**Cost.** `SignedApprovals` has one more field, which entries store while a correction lasts. A site signs one more record when a correction ends, and two for a correction to the value in effect. An offline site can pin one model until it returns, is removed, or another revert is applied. Not measured.

**Tests.** `test_correction_is_renewed_after_the_loss_of_the_disk` and the next two. The simulator's seeds from 200000 on now require renewals after damaged disks too.
