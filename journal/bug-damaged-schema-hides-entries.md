# One flipped bit in the stored schema hid every entry

- **Found by** a model acting as tester of the upgrade and the offline commands.
- **Symptom:** with `QRIMARY KEY` in the database's first page, `verify` passed at round 0 and `export` wrote the initial model. The restarted peer deleted three committed models once it reached a lagging member.
- **Cause:** `round` was no longer the alias of the row ID, and read as NULL. SQLite's integrity check and every checksum passed.
- **Fix:** `check_pages`, which every command and every start runs, compares the tables' definitions with those that all releases have written.
- **Test:** `test_bit_flip_in_the_schema_is_damage`. Both scripts of the tester pass.
- **Cost:** one query.
