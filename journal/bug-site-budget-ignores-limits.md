# The site's budget ignored two limits

Found by a model acting as tester of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A study whose `max_rounds` was raised could take the disk space that another study had reserved. | The runner replaced the reservation without a check. | A raised reservation is granted only from unreserved space, and grows when more becomes free. | `test_extended_study_leaves_the_reserved_disk_space_of_another` |
| With two extended studies, a restart let one take the space that the other had been granted, which then stopped at round 21 of 25. A model acting as tester of stalls found this in the fix above. | The grants were only in memory, and the first study to ask got all unreserved space. | A study stores its grant in `reserved-bytes`, and a start reserves that. | `tests/simulator/test_disk_reservations.py` |
| The default `max_memory_bytes` and the check of `cluster up` ignored the limits of cgroup v1 and of a systemd unit. | Both read only `/sys/fs/cgroup/memory.max`. | One function takes the lowest limit of the process's cgroup and its ancestors. | `tests/operations/test_memory_limit.py` |

**Cost.** An extended study that does not fit reports `disk_full` earlier. A site under such a memory limit refuses new studies earlier.
