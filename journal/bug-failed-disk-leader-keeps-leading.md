# A leader with a failed disk stalled a study with several groups

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** with 5 sites and `max_group_size = 2`, the disks of the leader and one more site refused writes during a pause. `study resume` got `no_quorum` until the leader was killed.
- **Cause:** a failed disk prevented a new ballot, but did not end the current one. A follower suspects nobody if half of its neighbors are stalled, so it kept following.
- **Fix:** `Election._check_leadership` resigns on `has_disk_failed`. The cost is one election.
- **Test:** `test_leader_with_a_failed_disk_resigns`; three of its four cases fail without the fix. The tester's script, which depends on timing, passed its 8 attempts.
- **Not tried:** the same case with disks that hang instead of returning errors.
