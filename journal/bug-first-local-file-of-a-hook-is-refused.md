# A restart refused the site's current local tensors as outdated

**Found by** a model acting as tester of the clients, with an average that `on_merged_model` creates. The script ran with 0.3.0.

**Cause.** An update without local tensors did not advance the round for the file, so a hook's first file had round 0.

**Fix.** Each update advances it.

**Test.** `test_restart_accepts_a_first_local_file_that_a_hook_has_written` in `tests/client/test_module_kinds.py`.
