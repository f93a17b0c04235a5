# On Btrfs, the reserve had 3 steps instead of 24 (partly fixed)

- **Found by** a model acting as tester of the storage.
- **Symptom:** while another program kept filling the volume, the peer stopped storing entries within 30 rounds, and could not vote for a change of `retention`.
- **Cause:** Btrfs frees only whole extents, and each file of the reserve was one extent.
- **Fix:** on Btrfs, each step is allocated separately.
- **Failed attempts:** none.
- **Cost:** none.
- **Open:** a reserve that an earlier release or a restore has written keeps its extents until it is used.
- **Test:** `test_each_step_of_the_reserve_frees_space_on_btrfs` in `tests/storage/test_copy_on_write.py`. Its case with an existing reserve is an expected failure.
