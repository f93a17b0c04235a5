# A trainer that dies after its peer's restart holds two rounds

- **Status:** open. No fix was tried.
- **Found by:** a model acting as tester of the clients and connectors.
- **Trigger:** the peer restarts during a task, and the trainer dies before that task ends.
- **Symptom:** with rounds of 20 s, the second round committed 33 s after the trainer's death, instead of 3 s.
- **Cause:** only `_wait_for_task` (client/client.py) renews the lease.
- **Proposed fix:** let the lease's thread reconnect, unless the site has ended its training.
- **Test:** `test_lease_that_ends_during_a_task_is_renewed`, marked as an expected failure.
