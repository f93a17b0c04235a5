# A damaged write version stops a peer at every start (open)

- **Found by** a model acting as tester of the database's checks. It was the only bit of the header and the schema with this effect.
- **Symptom:** with byte 18 above 2, `run` exits with "attempt to write a readonly database", and `verify` passes. No data is lost, and every answer is right.
- **Cause:** SQLite opens such a file read-only, and a read-only mount gives the same error.
- **Fix:** none was attempted. No pragma reports that byte, and closing a second descriptor of the file would release SQLite's locks, so it must be read before the first connection.
- **Test:** `test_damaged_write_version_is_damage`, an expected failure.
