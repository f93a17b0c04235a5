# Removed relays that kept running blocked a readmission

- **Found by** a model acting as tester of the core.
- **Symptom:** with several groups, an outbound-only site left, and then both of its shared relays. While their peers ran, its approved readmission waited. If it had been readmitted and then lost its disk, it stayed `removed` at the round of its earlier departure.
- **Cause and fix:** those of bug-readmission-waits-for-stalled-relays.md. The removed peers announce neighbors to a former member, but send it no heartbeats.
- **Limit:** after the loss of its disk, such a site can still report `removed` until it has reached a peer that has its readmission.
- **Cost:** none beyond that fix.
- **Test:** `test_former_member_replaces_relays_that_have_left_and_keep_running`; five of six cases fail without the fix.
