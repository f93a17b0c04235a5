# Different directories shared a marker, which forked one study and ended another

- **Found by:** a model acting as tester of the core.
- **Symptom:** a recreated `data/` got the old inode and erased its marker, so a later rollback of the volume passed as a reboot and forked a grown study. Containers with equal paths and birth times read each other's markers, and a clean restart counted as a rollback of the majority.
- **Cause:** the name had the device and inode, which other directories reuse and a moved volume loses. Truncation and a search by path compensated for that.
- **Fix:** the name has the site's key, the inode and the birth time. The device is stored with the content: after a change of it, the marker shows a rollback but grants no trust. Truncation and the search are gone. Two later fixes cover [the marker of 0.3.0](bug-upgrade-loses-the-earlier-marker.md) and [other studies](bug-cloned-volume-shares-a-marker-between-studies.md).
- **Rejected:** one marker per key and study. A trial start of a backup, or a start without the volume, would advance it, and the intact directory would then permanently count as having lost state.
- **Cost:** a deleted directory's marker stays until the reboot. A block-level copy that votes on the same host makes its original count as rolled back, now also under another path.
- **Limit:** a snapshot from after a directory's last vote is not behind its marker. It has forgotten nothing, and is the case of an original that runs again. The [site marker](bug-lost-database-after-a-reboot-hides-a-rollback.md) now makes it a copy.
- **Tests:** `test_directory_that_reuses_an_inode_neither_reads_nor_erases_the_marker`, `test_marker_of_another_key_with_the_same_path_and_birth_time_is_ignored`
