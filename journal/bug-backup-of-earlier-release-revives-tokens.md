# A backup of 0.5.0 that was copied over the site revived its tokens

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** a site took a backup, revoked a trainer's token, upgraded, and changed a study's `read.token` as the changelog says. After `cp -a backup/. site/`, both old tokens opened the study again, and nothing was suspended.
- **Cause:** that backup has no `permissions.json`, so the site's own stayed valid. The [markers of revocations](bug-copied-backup-undoes-revocations.md) cover neither the site's tokens nor a revocation with 0.5.0.
- **Fix:** each start gives `peer.lock` a size of one byte, and the stamp records that. A backup of 0.5.0 overwrites it with an empty file, so a start that also finds `data/` to be a copy counts as a restore. The stamp's hash also covers the trainers' tokens and the decisions about code, so the next start notices a revocation after a return to 0.5.0.
- **Rejected:** a copied `data/` alone would suspend a site that has only replaced its disk, and an empty lock alone one whose operator has deleted that file. A modification time of `genesis.json` as the mark would change with every deployment that rewrites the file.
- **Cost:** one sync per start. A restore in place now also suspends the permissions if they changed without a revocation, and the peer has started since.
- **Limit:** a backup of 0.5.0 that omits `peer.lock` is not detected if it is copied over the site.
- **Tests:** `test_copy_over_the_site_undoes_no_revocation_of_the_previous_release`, and its control `test_deleted_lock_or_new_data_disk_suspends_nothing`.
