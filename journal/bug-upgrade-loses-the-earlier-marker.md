# The upgrade deleted or missed the marker of 0.3.0

- **Found by:** a model acting as tester of the markers.
- **Symptom:** a founder that undid its upgrade with a snapshot forked its grown study without a reboot. A clean upgrade counted as a copy after an undone upgrade, with a birth time in the future, or with a full `/dev/shm`.
- **Cause:** the first writer converted that marker and deleted it. It preferred any marker of its own, recognized the old one only by wall-clock times, and discarded it on an error.
- **Fix:** the old marker stays, and gets every write until the reboot. The marker with the higher sequence is read, and the old one alone suffices. The database's incarnation also identifies it.
- **Cost:** a second write to shared memory per vote, in the boot of the upgrade.
- **Tests:** `test_marker_of_an_earlier_release_is_read_and_kept_current`, `test_second_upgrade_reads_the_marker_with_the_highest_sequence`, `test_incarnation_identifies_a_legacy_marker_despite_a_wrong_clock`, `test_legacy_marker_is_used_if_the_new_one_cannot_be_created`
