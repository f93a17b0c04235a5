# A later member's key that was restored with `init` of 0.3.0 passed as a reboot

- **Found by:** a model acting as tester of the markers, as a lead. Reproduced only at the storage level.
- **Symptom:** the empty directory did not count as having lost state until a certificate or a witness showed a missing vote.
- **Cause:** that `init` stored no key, and only a founder's incarnation can be compared with the genesis.
- **Fix:** such a directory keeps its incarnation, and has lost state unless the ledger records that, as a joiner's admission does.
- **Cost:** a joiner from that `init` that reboots before it learns of its admission cannot run `confirm-disk`, and waits until the members record it.
- **Test:** `test_unstarted_directory_of_an_earlier_release_has_lost_state_unless_it_is_recorded`
