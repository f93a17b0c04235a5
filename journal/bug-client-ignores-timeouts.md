# Timeouts and waits differed from what the caller passed

- **Found by:** two models acting as testers, of the client and of earlier leads.
- **Symptom:** with `timeout_seconds=3`, a call to a paused peer took up to 120 s. `get_entry(r, 900)` returned None after 300 s.
- **Cause:** the timeout was checked only between attempts, and `get_entry` made one request.
- **Fix:** the remaining time limits each attempt's inactivity, with a minimum of 2 s so that an expired timeout still permits one attempt. `get_entry` repeats its request.
- **Cost:** none.
- **Tests:** `tests/client/test_client_outages.py` and `tests/client/test_client.py`
