# A damaged write version or format version stopped a peer at every start

- **Found by** a model acting as tester of the database's checks. A sweep of the header's 800 bits then found the format version.
- **Symptom:** with byte 18 above 2, `run` exited with "attempt to write a readonly database", and `verify` passed. With most flips in bytes 60 to 63, every command asked for a later release. No data was lost.
- **Cause:** no checksum covers the header. SQLite opens a file with an unknown write version read-only, and a damaged format version looked like that of a later release.
- **Fix:** the peer and the commands read the write version before their first connection, because no pragma reports it. The header's application ID repeats the format version, and a later version counts only if both agree. Either damage now fails `verify`, leaves the entries readable, and makes the peer recover from the others.
- **Not reported:** a flip that changes no answer and no later write, as in the change counter or the unused bytes.
- **Cost:** a later release must set both fields, which `_VERSION_STATEMENTS` does. The two tests that imitate one now set both.
- **Tests:** `test_damaged_write_version_is_damage`, and `tests/storage/test_damaged_header.py`, which flips each bit with and without a log.
