# Markers that were deleted under a running peer hid its later votes

Found by a model acting as tester of the rollback detection. Three sites took block-level snapshots, lost their markers while they ran, and committed more rounds. After a rollback without a reboot, two rounds got second models.

A peer keeps its markers open, so it wrote every later vote to the deleted files. It now recreates a deleted marker before each write, which costs one `fstat` per marker and vote.

`test_rollback_is_detected_after_the_markers_of_a_running_peer_were_deleted` fails without the fix.
