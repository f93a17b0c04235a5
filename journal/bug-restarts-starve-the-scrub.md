# Frequent restarts kept the scrub from the older models

**Found by** a model acting as tester of the storage, as a lead.

**Cause.** Each start scrubbed the models in the same order. In the simulator, 60 short runs all read the same file.

**Fix.** Each pass has a random order. There is no cost.

**Test.** `test_scrub_of_a_peer_that_restarts_often_reaches_every_model`
