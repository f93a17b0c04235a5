# `doctor` exited with 0 on a forked peer

**Found by** a model acting as tester of the operator's tools, from the code.

**Symptom.** By the code, a peer in the state `forked` gave no `failed` result, so the exit code was 0.

**Cause and fix.** `forked` was missing from the warnings that fail a check.

**Cost.** None, except that a script which runs `doctor` now fails on such a peer.

**Test.** `test_doctor_fails_on_a_forked_peer` in `tests/operations/test_doctor.py`.
