# `verify` passed a backup without the agent's local tensors

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** `site/agent` was a symbolic link to a shared file system, as for Slurm. A backup by `cp -a` passed `verify`, but had none of the trained local tensors, which no other site holds.
- **Cause:** the [check of links](bug-verify-accepts-incomplete-backups.md) covered only the tensors in the studies' directories. The manual did not name the agent's directory either.
- **Fix:** the check covers every `state/local-tensor*` in `work_directory`, and the directories above it.
- **Incomplete at first,** as a model acting as tester of this fix found: on a machine without the link's target, such as a backup server, the same backup still passed. A link without a target now fails if it can lead to local tensors.
- **Regression,** from the same tester: with `work_directory = "../work"` as a link, a complete backup beside the site always failed, because that path counted as inside the backup. `test_link_outside_the_site_fails_no_backup` shows it.
- **Limit:** `verify` cannot see whether a directory outside the site has a backup. The manual names those directories.
- **Tests:** `test_backup_with_a_link_to_the_local_tensors_of_the_agent_fails` and `test_backup_with_a_broken_link_to_local_tensors_fails`.
