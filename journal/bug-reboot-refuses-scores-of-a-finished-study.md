# A reboot made a replaced disk of a finished study refuse all scores

- **Found by** a model acting as tester of the storage.
- **Symptom:** a site replaced or moved its disk after the finish and read all records. After a reboot without the other members, `GET /v1/rounds/1/evaluations` answered 503.
- **Cause:** a regression of [an earlier fix](bug-corrected-score-at-a-restored-site.md). No entry records such a disk, so it counts as replaced permanently, and a reboot draws an incarnation that has read nothing.
- **Fix:** each start stores whether only reboots separate its incarnation from one that has read all records. That incarnation serves scores, and a copy of it does not.
- **Failed attempts:** none.
- **Cost:** one more database value. A block-level rollback with a reboot goes unnoticed on such a disk, as on any other.
- **Test:** `test_recovered_disk_of_a_finished_study_serves_scores_after_reboots_but_not_as_a_copy`
