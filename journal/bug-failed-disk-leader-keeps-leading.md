# A leader with a failed disk stalled a study with several groups

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** with 5 sites and `max_group_size = 2`, the disks of the leader and one more site refused writes during a pause. `study resume` got `no_quorum` until the leader was killed.
- **Cause:** a failed disk prevented a new ballot, but did not end the current one. A follower suspects nobody if half of its neighbors are stalled, so it kept following.
- **Fix:** `Election._check_leadership` resigns if its disk has failed. The cost is one election.
- **Test:** `test_leader_with_a_failed_disk_resigns`; three of its four cases fail without the fix. The tester's script, which depends on timing, passed its 8 attempts.

## Disks that hang

- **Found** in the simulator, by a model that looked for siblings of this bug.
- **Symptom:** with the same study and two hung disks, an approved `resume` did not commit within 300 s. The leader could not store the approvals, and a paused round has no timer that ends a ballot.
- **Fix:** a leader hears all members, so it applies the followers' rule to itself (`FailureDetector.is_own_disk_suspect`): it resigns and starts no ballot while its disk is stalled, most disks are far faster, and the others have a quorum. The cost is one election.
- **Test:** `test_paused_study_with_several_groups_resumes_while_two_disks_hang`; two of its four cases fail without the fix. It also passed with 30 other seeds and 5 to 9 members, of which the largest minority hung. It was not run on real disks.
