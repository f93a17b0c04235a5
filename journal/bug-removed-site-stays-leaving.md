# A removed site stayed `leaving` (partly open)

A known limit, which a model acting as tester of the manual's caveats reproduced on real peers.

**Symptom.** A site reached `removed` and stopped. The other two members were replaced. At its next start it was `leaving`, and stayed so.

**Cause.** The release was only in memory, and a leaver asks only the members of its last round.

**Fix.** The release is stored before it is reported.

**Still open.** A leaver that was stopped before its release stays `leaving` if all of those members have left. The later members could prove themselves with the certified changes of members, but a former member gets no entry after its last round. Entries have a flat hash, so no part of one can be proved without the rest. Trusting an unproved key at a seed address would let anybody permit the erasure of a disk. The signed approvals of the later admissions were considered as the proof, and rejected: they also exist for a joiner that was never admitted, and they tell a former member who has joined since. Either way the operator must first supply a current address, and `status --check` at that member verifies the same copies. `leaving` errs on the safe side: it asks the operator to keep the disk.

**Cost.** One more database write before a leaver reports `removed`. Not measured.

**Test.** `test_removed_site_is_released_after_all_members_that_it_knows_were_replaced`, whose second case is expected to fail.
