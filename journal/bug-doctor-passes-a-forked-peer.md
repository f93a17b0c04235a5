# `doctor` exited with 0 on a forked peer

**Found by** a model acting as tester of the operator's tools, from the code.

**Cause and fix.** `forked` was missing from the warnings that fail a check.

**Test.** `test_doctor_fails_on_a_forked_peer` in `tests/operations/test_doctor.py`.
