# A trainer that dies after its peer's restart holds two rounds

- **Found by:** a model acting as tester of the clients and connectors.
- **Trigger:** the peer restarts during a task, and the trainer dies before that task ends.
- **Symptom:** with rounds of 20 s, the second round committed 33 s after the trainer's death, instead of 3 s.
- **Cause:** only `_wait_for_task` (client/client.py) renews the lease.
- **Fix:** a thread opens an ended lease again every 2 s. Its header `X-Lease-Renewal` keeps it from undoing `end_training`.
- **Two gaps in that fix,** found by a model acting as tester of stalls. A peer of 0.5.0 ignores the header, so its restart undid `end_training`. After `run --restored`, the thread kept sending the replaced token. It now reads the status first, which reloads the token, and sends no lease while that says `ended`. That costs one status request every 2 s until the task ends. The tests are `test_renewal_sends_no_lease_after_the_end_of_training` and `test_lease_survives_a_replacement_of_the_token_during_a_task`.
- **After a long outage,** the peer had dropped the lease, but the client's socket never learned of that, because it sends nothing. It now has keepalive probes, and the status `lost` renews the lease before the next task, which also covers a proxy.
- **Cost:** one more thread per trainer. A trainer that dies within 2 s of its peer's start still holds the rounds.
- **Tests:** `tests/client/test_lease_renewal.py`, whose tests were expected failures, and `test_lease_survives_a_restart_of_the_peer_during_a_task`.
