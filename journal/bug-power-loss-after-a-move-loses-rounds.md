# A power loss soon after a move lost committed rounds

Found by a model acting as tester of the storage.

**Symptom.** Two of three sites moved with `cp -a` and voted. After a power loss their databases had 0 bytes, and a committed round was on no disk.

**Cause.** A vote syncs only SQLite's log, and nobody had synced the copied database or models.

**Fix.** Every start syncs the site's files, the database, the models and the masked sums before it opens the database. It does not depend on detecting a copy, so it also covers a model that an operator copied in while the peer was stopped.

**Cost.** One `fsync` of a clean file per retained model at each start.

**Tests.** `test_power_loss_after_unsynced_copies_loses_no_round` and `test_start_syncs_the_files_that_it_did_not_write`. The tester's script first moves all three directories to loop devices, which now needs `confirm-disk`; it passes with that command added.
