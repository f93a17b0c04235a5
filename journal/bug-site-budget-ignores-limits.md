# The site's budget ignored two limits

Found by a model acting as tester of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A study whose `max_rounds` was raised could take the disk space that another study had reserved. | The runner replaced the reservation without a check. | A raised reservation is granted only from unreserved space, and grows when more becomes free. After a start, every study first has the reservation of its genesis. | `test_extended_study_leaves_the_reserved_disk_space_of_another` |
| The default `max_memory_bytes` and the check of `cluster up` ignored the limits of cgroup v1 and of a systemd unit. | Both read only `/sys/fs/cgroup/memory.max`. | One function takes the lowest limit of the process's cgroup and its ancestors. | `tests/operations/test_memory_limit.py` |

**Cost.** An extended study that does not fit reports `disk_full` earlier. A site under such a memory limit refuses new studies earlier.
