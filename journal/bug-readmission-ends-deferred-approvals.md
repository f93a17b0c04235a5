# A readmission to the consortium ends the deferred approvals of a removal

- **Found by:** a model acting as tester of consortia.
- **Symptom:** two of four members had approved a site's removal from a study. The consortium removed that site and admitted its key again within the study's round. Both approvals were gone.
- **Cause:** a peer repeats a [deferred approval](bug-key-replacement-ends-removal-approvals.md) unless its operator has requested the contrary. It took its own obsolete approval of the consortium's removal for such a request.
- **Fix:** that automatic approval does not count.
- **Test:** `test_approvals_of_a_removal_outlast_a_departure_that_ends_within_the_round`.
- **Cost:** none measured.
