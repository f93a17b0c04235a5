# Above 64 members, a voter verified only 64 signatures

**Found by** a model reading the code for the list of known bugs.

**Symptom.** With 500 members, a voter accepted a proposal with one forged update signature. A catch-up, `verify` and `audit` would refuse the committed entry.

**Cause.** The driver verified a random sample, to save time.

**Fix.** The sample is removed.

**Cost.** With 1,000 members, a whole entry and its certificate take 0.1 CPU seconds at each voter. A secure round verifies its list twice.

**Test.** `tests/ledger/test_signature_checks.py`.
