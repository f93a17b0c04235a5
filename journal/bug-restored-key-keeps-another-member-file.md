# After a key was restored, `member.json` kept the discarded key

- **Found by:** a model acting as tester of the markers.
- **Symptom:** `load_model` skipped the site's local tensors, and a readmission approved a key that nobody had.
- **Cause:** nothing compared `member.json` with `identity.key`.
- **Fix:** `join` and `run` rewrite its key. If the file is not writable, `join` fails, and `run` logs that and starts.
- **Test:** `test_join_writes_a_restored_key_to_the_member_file`
- **Cost:** `join` needs a writable `member.json` after a restore of the key.
