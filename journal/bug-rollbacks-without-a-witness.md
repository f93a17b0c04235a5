# What a rollback can still do without a vote witness

Found by models acting as testers of the core and of forks. `tests/simulator/test_open_rollback_limits.py` and `tests/faults/test_open_score_reads.py` show each case as an expected failure.

A block-level snapshot restores every byte of the site's disk, and a reboot erases its memory. So the restored site equals one that has stopped at the time of the snapshot. Only something outside it can tell the two apart: a peer with the later ledger, a vote witness, or the operator's `run --restored`. Each case below assumes none of them.

| Case | Execution with the same disks and messages | Why that one must go on |
|---|---|---|
| A majority of an earlier round is restored and rebooted. | Those members lost power in that round. | A study must survive a power loss of all members. |
| `confirm-disk` runs on a restored disk. | The disk was only rebooted, and the statement is true. | It is the only way on while a member is gone for good. Without the command, this fork becomes a permanent stall. |
| A snapshot is from before a raise of `max_rollback_count`. | The raise was never proposed, and the site has rebooted. | The earlier value promises that those members suffice. |
| An offline command shows a score that the site has corrected. | The site lost power before the correction. | A finished study's other members are usually stopped, so no command could show any score after a reboot. |

No rule at the restored site can therefore fix one of them.

**An untried design for the third case.** The leader could certify a raise from r to s only with the votes of a majority and s - r further members. Every reboot quorum of the earlier value would then have an intact member that knows the raise. But a value that a majority has accepted cannot be abandoned, so one failure during that vote would stall the study, and a leader of 0.5.0 would not wait. It needs a format and a model check.

**A label for the fourth case was rejected.** A stopped site's marker shows only that it has rebooted. The note would appear for every backup and after every reboot, and would be missing once the peer has started without a majority.
