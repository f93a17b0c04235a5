# A training thread failed once the main thread had returned

- **Found by:** a model acting as tester of the client.
- **Symptom:** `cannot schedule new futures after interpreter shutdown` in the first download, and exit code 0.
- **Cause:** the download used a `ThreadPoolExecutor`, which refuses work from then on.
- **Fix:** it starts and joins plain threads.
- **Cost:** none.
- **Test:** `tests/client/test_client_outages.py`
