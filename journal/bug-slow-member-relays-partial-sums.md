# A slow member relayed the partial sums that it had given up

Found by CI, when changes to the data path shifted the simulator's schedule.

**Symptom.** With several groups and one link of 6 kB/s, a round did not commit within 45 s, although the leader had moved that site's chunks and dropped its update.

**Cause.** One owner pulled another's partial sums through the slow site. Only that relay's downlink was congested, so the owner's own link to it looked timely. The router already ranked a member without chunks low, but ranked a neighbor that had been late in an earlier round lower still. Both other relays had been.

**Fix.** A member whose chunks have moved in this round ranks below a neighbor that was only late earlier.

**Test.** Seed 12 of `test_no_schedule_with_one_slow_link_stalls_a_round` fails without the fix.

**A sibling.** One more byte in the status made seed 9 fail. That slow member had no owner weight, so no chunks of it moved, and three owners kept it as their relay after the leader had dropped its update. A member that was dropped as `upload_too_slow` now ranks as low.
