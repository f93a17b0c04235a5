# The fault campaign did not need two checks of the native calls

**Found by** a model acting as tester of the plain data path, which deleted one check at a time.

**How it showed.** Without the comparison of a stage's two runs, or without the native call's check of the base model, `python -m checker.campaign` passed 160 faults in `lossless` and `int8`. Before the native calls, it failed without them in the rounds 10 and 29. The checks themselves were intact, and the unit tests failed for each of nine deleted checks.

**Cause.** The harness changed the first chunk of a native batch, or all of them, and the NumPy sample covers that chunk. A flip also hits the first call that can take it, which was the codec's, for the chunk with the model's float64 tensor.

**Fix.** `harness/compute_faults.py` changes one random chunk of a native batch. A submission encodes a block's native chunks before the others.

**Test.** With either check deleted, the campaign again fails, in round 10 or 28. No automated test repeats these mutations.

**Cost.** None.
