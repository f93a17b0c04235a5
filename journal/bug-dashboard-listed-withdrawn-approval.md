# The dashboard of a restored site listed a withdrawn approval

- **Found by** a model acting as tester of the core.
- **Symptom:** `GET /v1/proposals` answered 503, but the dashboard showed the proposal from the backup.
- **Cause:** the dashboard did not check whether the disk holds the site's acknowledged records.
- **Fix:** until then, a member's dashboard says that the proposals are not known.
- **Cost:** it also says so after a reboot, until enough members run or the disk is confirmed.
- **Test:** `test_restored_peer_of_a_finished_study_lists_no_withdrawn_approval`
