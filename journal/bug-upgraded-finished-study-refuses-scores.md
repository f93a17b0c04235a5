# After the upgrade of a finished study, a replaced disk refuses scores

- **Found by:** a model acting as tester of the operator's tools.
- **Symptom:** of three sites that had finished under 0.3.0, one replaced its disk, one shut down, and two upgraded. The new disk answered each evaluation with 503 `recovering` until the third returned.
- **Cause:** 0.3.0 did not store that a disk has read all records, and no entry of a finished study records the disk. One condition guarded both signing and counting as a holder.
- **Fix:** signing needs only the records that a new one could fail to supersede. All of 0.3.0 have lower sequence numbers, so the first start after the upgrade lets such a disk sign. A rollback ends that, and a reboot needs `confirm-disk`, as for any disk. It counts as a holder of the earlier scores only once it has read them.
- **Rejected:** assuming that it has all records. A disk replacement under 0.3.0 could miss unrecorded scores, whose last copy may be at the absent member.
- **Cost:** one more value in the data directory. Until that member returns, the answer to an evaluation omits the site's metrics that only it holds.
- **Tests:** `test_replaced_disk_of_a_finished_study_reports_with_a_bare_majority_after_the_upgrade` and the next one. The case was also rerun with processes of 0.3.0.
