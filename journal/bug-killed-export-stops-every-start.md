# A killed export stopped every start of the peer or the trainer

- **Found by** models acting as testers of the operator's tools.
- **Symptom:** `export --max-shard-gb` with an output in `studies/` got SIGHUP. Every later `run` ended with "Is a directory". With an output in the study's directory, a trainer with local tensors raised the same error from an hour later on.
- **Cause:** the export's temporary directory has the name pattern of temporary files, which both starts delete with `unlink`.
- **Fix:** both skip a directory. They do not delete it, because an export may still be writing there.
- **Tests:** `test_temporary_directory_of_a_killed_export_stops_no_start` and `test_temporary_directory_of_a_killed_export_stops_no_trainer`.
