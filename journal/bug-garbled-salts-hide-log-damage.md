# About 1 in 2,000 garbled frame headers hid damage to the log (fixed except in copies)

- **Found by** a model, by reading the log's scan.
- **Symptom:** a frame whose first salt was within 2^20 of the log's passed as the log's end.
- **Cause:** the scan stopped at a frame of another generation, because a backup of a running peer can have one before newer frames.
- **Fix:** it no longer stops if `data/last-vote` proves that the directory is no copy.
- **Rejected:** bounding the distance by the header's checkpoint count, which each connection counts for itself.
- **Cost:** the scan reads the whole log.
- **Open:** in a copy, such a frame cannot be told from one that the backup read before the peer overwrote it.
- **Tests:** `test_garbled_salts_are_damage_in_the_original_directory`, and the expected failure `test_garbled_salts_are_damage_in_a_copy`, in `tests/storage/test_damaged_log.py`. The tests of torn writes now run in both modes.
