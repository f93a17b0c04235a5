# A snapshot on a reused device number was trusted, and forked a grown study

- **Found by:** a model acting as tester of the detection of restored directories.
- **Symptom:** a founder's volume moved to another device number, and the study grew. Its old snapshot was then mounted from the first device without a reboot, and committed 14 rounds a second time.
- **Cause:** the first device's marker still matched the snapshot, and the other devices' markers were read only if it was missing.
- **Fix:** `votes.read_marker` takes the highest sequence of all of them.
- **Cost:** each start lists the markers in shared memory. That was not measured.
- **Test:** `test_newer_marker_from_another_device_overrides_a_matching_one`
