# NumPy's checksums slowed submissions without the native modules

**Found by** a model acting as tester of the [checksums of a received update](bug-flipped-bit-in-a-received-update.md), which caused it.

**Symptom.** Without the native modules, an HTTP submission of 40 MB in `int8` took about 1.1 s instead of 0.7.

**Cause.** Each byte passed four times through NumPy's Fletcher-4, at 0.8 GB/s, and once of these on the event loop.

**Fix.** Without the native modules, the parts and pieces get BLAKE3 digests, at 6 GB/s. A block from shared memory still gets one Fletcher-4 checksum, because the trainer states that.

**Result.** In three alternating runs on a loaded machine, the median submission before the merge took 1.19, 0.93 and 1.20 s without the fix, and 0.95, 0.97 and 0.95 s with it. Release 0.5.0 took 0.77 s in one run. The [self-test of each batch](bug-kernel-fault-inside-a-stage.md) is the likely remainder.

**Test.** `test_numpy_checksum_covers_only_the_first_part` in `tests/peer/test_blocks.py`. The other tests of that file now also run without the native module.
