# A full disk and a site that cannot vote stall a study

**Found by** a model acting as tester of markers and full disks.

**Symptom.** One of three disks is full. Another site returns wiped, or rebooted while an approved change waits. No round and no change of `retention` commits although every member is online, and there is no `undecidable_round`. Freeing space ended the stall after a wipe, and `confirm-disk` after a reboot.

**Cause**, from reading the code. `EntryBuilder._can_majority_store` and `UpdateCollector._can_merge` count members that cannot vote. The leader proposes an entry that needs the full site's vote. Its own vote binds all later ballots, so the decision that would record the returned site is never proposed.

**Still open.** No fix tried yet. The tester's idea is to count only the ballot's voters when proposing, so that the decision comes first.

**Test.** `test_full_peer_votes_for_a_retention_policy_after_another_site_reboots` in `tests/simulator/test_full_disk.py` is expected to fail.
