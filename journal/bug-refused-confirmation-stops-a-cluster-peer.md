# `cluster up --confirm-disks` did not start a removed site or a replaced disk

- **Found by:** a model acting as tester of the operator's tools, as a lead.
- **Cause:** the refusal of `confirm-disk` ended the peer's process.
- **Fix:** the launcher writes the refusal to `peer.log`, and starts the peer unconfirmed.
- **Test:** `test_site_whose_disk_cannot_be_confirmed_still_starts`
- **Cost:** None.
