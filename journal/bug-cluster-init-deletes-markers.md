# `cluster init` deleted the markers of unmounted sites

- **Found by:** a model acting as tester of the markers, as a lead.
- **Symptom:** the command deleted the marker of any site whose volume was unmounted, so a rollback of that volume would pass as a reboot.
- **Cause:** it took a missing path for a deleted directory.
- **Fix:** it deletes no marker.
- **Cost:** each site of a deleted trial cluster keeps 8 KiB of `/dev/shm` until the reboot.
- **Test:** `test_cluster_init_keeps_the_marker_of_an_unmounted_site`
