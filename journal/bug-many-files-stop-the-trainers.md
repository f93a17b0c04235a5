# Many files in `work_directory` stopped every trainer

- **Found by** a model acting as tester of the [fix that hides other studies' tokens](bug-trainer-reads-other-secrets.md).
- **Symptom.** A consortium's `work_directory` was a cluster's scratch directory with 3,000 logs of other jobs. Every start failed with "Argument list too long", while release 0.5.0 trained there.
- **Cause.** Each of the operator's entries is mounted back, and all their paths formed one argument, which Linux limits to 128 KiB.
- **Fix.** The runner writes the paths to `mounts.json` in the run's directory.
- **Test.** `test_trainer_starts_beside_many_files_in_the_work_directory`.
- **Cost.** None. Each entry still takes one mount, of which Linux permits 100,000 by default.
