# Non-voters took the campaign turns, and rounds stalled for minutes

Found by a model acting as tester of large studies.

**Symptom.** After 43 of 88 members rebooted and one disk was confirmed, a majority voted, but nobody led for 54 to more than 135 s.

**Cause.** With several groups a voter knows only its neighbors' disks, so it waited one turn for each other non-voter.

**Fix.** A candidate that hears an ordinary quorum and cannot lead it nominates a voter, which campaigns at once. All such candidates choose the same one. If every voter campaigned, all members would send heartbeats to all of them.

**Cost.** One optional key in each status. Not measured.

**Test.** `test_voter_leads_without_waiting_for_the_turns_of_non_voters`, with 41 members. Without the fix it takes 37 s.
