# Two slow sites get the fast ones degraded, and a secure round stalls

Found by a model acting as tester of the core.

**Trigger.** A secure study of five sites, 4.4 MB and rounds of 8 s. Three links have 100 Mbit/s and two 0.4 Mbit/s, and round 1 drops the slow sites.

**Symptom.** Round 2 "cannot merge, with 1 of the 3 required updates", and names two fast sites as `upload_too_slow`. It had not committed when the runs ended at 41 s. This happened in 2 of 15 studies on loaded cores, and in none of 30 later ones.

**Cause.** Two fast owners got no chunk from either slow site, and report both as withholding. `find_degraded_members` then sees four members with two pairs each, and the tie picks the lower indices. `MemberTable._record_status` ignores a degraded member's signed update, even if `min_updates` needs it. By the code, that lasts until a slow site delivers a chunk to them, or for 17 intervals.

**Fix.** A status of protocol 8 says which sources pass the receiver's probes, and such a report counts only against its source. For the reports of 0.5.0, a tie goes against the member that most receivers name.

**Not built.** Counting a degraded member's update when `min_updates` needs it. The owners pull that update anyway, and its first chunk ends their reports.

**Cost.** One more field in a status.

**Tests.** `tests/protocol/test_degraded_members.py`, whose first test was an expected failure, and `test_owners_that_find_three_sources_withholding_stay_in_the_rounds`. The tester's real peers were not run again.
