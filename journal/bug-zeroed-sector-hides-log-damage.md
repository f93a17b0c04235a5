# One zeroed sector in the write-ahead log went unnoticed

- **Found by** a model acting as tester of the storage.
- **Symptom:** after a power loss, sector 330 of the log read as zeros. `verify` passed at round 5 of 12, `confirm-disk` succeeded, and round 6 got a second model.
- **Cause:** in every 64th frame header, a sector starts at the salts. Zeroing it leaves a page number without salts or checksum. The scan took that for a frame of an uncommitted large transaction, and stopped.
- **Fix:** such a frame does not end the scan if that whole sector is zero.
- **Failed attempts:** none. Continuing at every such frame would report copies of a running peer.
- **Cost:** a copy of a running peer is reported as damaged if all of its uncommitted frames are at such offsets, their pages start with 496 zeros, and it has a later proof of their sync.
- **Tests:** `test_zeroed_sector_with_part_of_a_frame_header_is_found` and `test_copy_of_a_frame_without_salts_is_no_damage` in `tests/storage/test_damaged_log.py`.
