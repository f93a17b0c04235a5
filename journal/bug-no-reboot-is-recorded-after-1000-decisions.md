# After 1,000 decisions in one round, no reboot was recorded

Found by a model acting as tester of other testers' leads.

**Symptom.** After 1,000 decisions in one round, a rebooted member did not vote again, so rounds could stall.

**Cause.** The limit bounds the entry's size, and a paused study commits no entry that would reset the count.

**Fix.** At the limit, a waiting claim makes a paused or overdue round commit an entry without updates, which records it.

**Cost.** That uses one round number.

**Test.** `test_reboot_beyond_the_limit_of_decisions_is_recorded_in_a_paused_study`, with a limit of 2.
