# A database that is lost after a reboot hides a later rollback (open)

- **Found by:** a model acting as tester of the markers.
- **Symptom:** a founder rebooted, lost its database and recovered. Its volume was then rolled back without `run --restored` while the later members were paused, and it forked the study.
- **Cause:** without a marker and a database, the sequence restarts at 0. A marker with another incarnation and a lower sequence passes as a reboot, and a deleted directory has no marker in that boot.
- **Not tried:** a further marker per key and study with the highest committed round. A trial start of a backup would advance it, so it needs a design and tests of its own.
- **Rejected by reading:** distrusting every marker of another incarnation, which a crash during a start also leaves.
- **Test:** `test_rollback_is_detected_after_a_reboot_with_a_lost_database`, expected to fail.
