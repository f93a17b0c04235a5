# Two slow sites get the fast ones degraded, and a secure round stalls (open)

Found by a model acting as tester of the core.

**Trigger.** A secure study of five sites, 4.4 MB and rounds of 8 s. Three links have 100 Mbit/s and two 0.4 Mbit/s, and round 1 drops the slow sites.

**Symptom.** Round 2 "cannot merge, with 1 of the 3 required updates", and names two fast sites as `upload_too_slow`. It had not committed when the runs ended at 41 s. This happened in 2 of 15 studies on loaded cores, and in none of 30 later ones.

**Cause.** Two fast owners got no chunk from either slow site, and report both as withholding. `find_degraded_members` then sees four members with two pairs each, and the tie picks the lower indices. `MemberTable._record_status` ignores a degraded member's signed update, even if `min_updates` needs it. By the code, that lasts until a slow site delivers a chunk to them, or for 17 intervals.

**Proposed fix.** Count a report of withholding only against its source. Count a degraded member's update whenever the round cannot merge without it.

**Test.** `test_owners_that_report_two_slow_sources_are_not_degraded`, an expected failure. It shows the wrong choice, and not the stall.
