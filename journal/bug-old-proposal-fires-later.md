# An old proposal fires later, and a correction loses

**Found by** models acting as testers of the core, the request history, secure aggregation, forks and the client.

**How it showed.** An approved proposal that another one had made redundant stayed pending. Rounds later it readmitted a removed site, kept a replaced key a learner, turned secure aggregation off, pruned models or ended the study. Of a value and its correction, the lower ID came first. A correction back to the value in effect was answered with `applied` and dropped. `finish` was applied without an approved revert. Approving all listed a proposal that arrived during the request.

**Cause.** A generation counted only the identical change, and nothing related two proposals about one setting or member. The answer `applied` looked only at the local ledger.

**Fix.**
- A generation sums counters of the change's subjects (`ledger/governance.py`), so an entry ends every other proposal about them. The proposals of one entry are checked against the state before it, so overlapping settings that agree are all applied.
- A site's request withdraws its approvals of contradicting proposals. Two majorities intersect, so only one of two such proposals has a majority. If the other sites apply the mistake first, the site renews its correction.
- A change that is in effect becomes a proposal if an approved one would undo it. For a member it is refused, because the proof of the members cannot carry a change without effect.
- `finish`, and a `max_rounds` that ends the study at once, wait for the approved proposals that can still apply.
- Format 3 raised no counters. Its pending proposals end if they are in effect, conflict with the members, admit a former member, or may precede an entry about their subject. Two that contradict each other and both have a majority wait until a site chooses.

**Cost.** An approved joiner that never starts delays `finish` until its approvals are withdrawn. Such a proposal must be repeated after the upgrade, even if it was current. `pause` and `resume` end a pending `finish`. In one simulated run, ten members admitted 50 running joiners in the round of their approval.

**Tests.** `tests/ledger/test_generations.py`, `tests/simulator/test_proposal_requests.py`.
