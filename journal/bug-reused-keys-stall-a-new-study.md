# Reused keys stalled a new study

Founders copied `identity.key` and `member.json` of an earlier study into new site directories. The genesis then recorded the old directories' incarnations, every founder counted as having lost state, and the study never had a quorum.

| Option | Result |
|---|---|
| Let such founders vote at round 0 | Unsafe: a majority that has lost its disks looks the same, and would fork its study. |
| Require a flag for every founder whose directory the genesis does not record | Covers all cases, but breaks the documented restore of a key. |
| Let `genesis` refuse a `member.json` beside a `genesis.json` | Records are usually sent by mail. |
| Let `join` refuse a founder's record that another directory has written | Chosen. The documented restore copies only the key. |

A founder who copies only the key, but sends the old record, still looks like a restore. `lost_majority` names that cause at round 0.

Another fix was built and deleted. `join` wrote the study's ID into `member.json`, and refused a file with another ID. That missed a copy from before the first `join`, and changed a file that members send to each other.
