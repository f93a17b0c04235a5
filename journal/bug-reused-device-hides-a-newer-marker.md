# A snapshot on a reused device number was trusted, and forked a grown study

- **Found by:** a model acting as tester of the detection of restored directories.
- **Symptom:** a founder's volume moved to another device number, and the study grew. Its old snapshot was then mounted from the first device without a reboot, and committed 14 rounds a second time.
- **Cause:** the first device's marker still matched the snapshot, and the other devices' markers were read only if it was missing.
- **Fix:** a directory has one marker on all devices; see [the markers' names](bug-directories-share-a-marker.md).
- **Failed attempt:** taking the highest sequence of all markers with the same path and birth time also took other sites' markers.
- **Test:** `test_return_to_a_device_does_not_hide_the_votes_on_another_one`
- **Cost:** None beyond that of the markers' names.
