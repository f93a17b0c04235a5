# A database that was lost after a reboot hid a later rollback

- **Found by:** a model acting as tester of the markers.
- **Symptom:** a founder rebooted, lost its database and recovered. Its volume was then rolled back without `run --restored` while the later members were paused, and it forked the study. Real peers on an ext4 image also forked if all of `data/` was deleted, or if the new database never voted. At the storage level, a snapshot from just before `data/` was deleted still matched its marker.
- **Cause:** only sequences were compared, and a new database restarts at 0. A marker with another incarnation and a lower sequence passed as a reboot, and no marker linked two directories of one site.
- **Invariant:** a directory that lacks the site's last vote in this boot of this machine is a copy or has lost state, until it is recorded or confirmed. One with all of the site's votes is never rolled back.
- **Fix:** the database keeps the last sequence of each incarnation that it has had, and of each marker that a start has evaluated. A second marker, per key and study, has the last vote of any directory. One marker that the database does not know makes it a copy, and two make it rolled back.
- **Rejected:** counting one unknown marker as lost state, which the trial of a cloned volume would inflict on its intact original, permanently. Writing the site marker at a start, which a start without the volume would do. Distrusting every other incarnation, which a crash during a start and a volume that returns from another machine also leave.
- **Cost:** one more row and one more write to shared memory per vote, and a row per incarnation that is never deleted. An original whose copy has voted on the same machine now counts as a copy too.
- **Limit:** a start on a new directory that casts no vote leaves no evidence, because it equals a start before the volume is mounted. Peers of different users do not share a site marker.
- **Tests:** `tests/storage/test_marker_invariant.py` checks the invariant for every sequence of three of 15 events and for random ones of up to 16, each followed by a rollback, also after an upgrade from 0.3.0. `test_rollback_is_detected_after_a_reboot_with_a_lost_database` now lets the new database vote, as in the symptom. Without a vote the snapshot may be complete, so it is a copy that can be confirmed.
