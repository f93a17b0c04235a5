# A readmitted site's trainer exited when its disk was replaced

- **Found by:** a model acting as tester of the clients.
- **Symptom:** while the new disk replayed the entries between the removal and the readmission, the peer reported `leaving`, which ends `iter_tasks`.
- **Cause:** the state came from a ledger that was known to be behind.
- **Fix:** it is `recovering` while members that are ahead send heartbeats, which they send to no former member.
- **Cost:** none.
- **Test:** `tests/simulator/test_readmission.py`
