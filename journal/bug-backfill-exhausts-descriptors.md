# A backfill exhausted the holders' file descriptors

Found by a model acting as tester of the data path and disks.

**Symptom.** With `ulimit -n 256` and 700 small models, both healthy peers reached the limit within 5 s of a new disk's start, and never recovered.

**Cause.** Each served model was leased for two failure timeouts, and leased models were exempt from the limit on open files.

**Fix.** At most 40 leased models stay open, those requested last. A lease still prevents pruning.

**Cost.** A holder that serves more than 40 old models at once verifies some of them again.

**Test.** `tests/simulator/test_backfill.py`
