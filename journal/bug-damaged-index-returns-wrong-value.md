# A damaged index page returned another row

Found by a model acting as tester of the data path and disks.

**Symptom.** One flipped bit in the index of `named_values` served the scores of round 49 for round 50, or restarted the peer at each request. `verify` passed.

**Cause.** `PRAGMA quick_check` does not compare an index with its table, and the checksum does not cover the name.

**Fix.** The start and `verify` use `integrity_check`. Each read also compares the index entries in its range, and the two next to it, with their rows. A search ends between two adjacent entries, so its result is right if both are intact. That covers damage after the start, and the offline commands, which run no full check. A checksum over the name was not chosen: it would leave existing rows unprotected, and would miss an entry that the search no longer finds.

After damage at run time the peer also discards its snapshot, so that the restart replays every entry, and finds or rebuilds what is missing.

A second tester cleared a bit in a page's cell count. That drops entries and leaves their neighbors intact, so a read returned an older version of a row. The history now records the version of each row and reads exactly that one, and the offline commands compare the sizes of the index and the table.

**Cost.** Two queries per read instead of one, about 100 more bytes of memory per scored round, and one scan of the table when an offline command starts.

**Test.** `tests/storage/test_damaged_index.py` flips a bit in every used byte of the index.
