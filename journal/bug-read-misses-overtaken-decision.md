# A read missed a score that another site had acknowledged

Found by a model acting as tester of the log.

**Symptom.** With 130 members and no fault, 27 of 192 reads at other sites lacked the score that the leader had just acknowledged.

**Cause.** A read waited only for the commands in the newest directive. The next instance's prepare has none, and a large study's leader sends it together with the commit, so it arrives before the decision is stored. In a small study, only a slow write has that effect.

**Fix.** A read also waits for the position of that prepare, within the same limit of one heartbeat.

**Test.** `test_read_waits_for_a_decision_that_the_next_prepare_has_overtaken`.
