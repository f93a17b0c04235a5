# `doctor` reported a member that had moved as failed

**Found by** a model acting as tester of the operator's tools.

**Symptom and cause.** With its own peer stopped, `doctor` dialed the address in the ledger. A new address is only in the member's stored approval record.

**Fix.** `SiteReader` reads those records, and their addresses override the ledger's.

**Cost.** `doctor` also reads the stored approval records, at most one per member. Not measured.

**Test.** `test_doctor_of_a_stopped_site_dials_the_announced_address` in `tests/cli/test_incomplete_ledgers.py`.
