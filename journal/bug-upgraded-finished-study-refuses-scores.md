# After the upgrade of a finished study, a replaced disk refuses scores (open)

- **Found by:** a model acting as tester of the operator's tools.
- **Symptom:** of three sites that had finished under 0.3.0, one replaced its disk, one shut down, and two upgraded. The new disk answers each evaluation with 503 `recovering` until the third returns.
- **Cause:** 0.3.0 did not store that a disk has read all records, and no entry of a finished study records the disk.
- **Rejected by reading:** assuming that it has. A disk replacement under 0.3.0 could miss unrecorded scores, whose last copy may be at the absent member.
- **Not tried:** letting such a disk sign and hold new scores without counting as a holder of the earlier ones.
- **Test:** `test_replaced_disk_of_a_finished_study_reports_with_a_bare_majority_after_the_upgrade`, expected to fail.
