# A score without a majority could wait two failure timeouts, and its refusal was logged as an error

- **Found by** one failure of `test_evaluation_is_refused_with_its_cause` on a loaded machine. The peer refused after 10.2 s instead of 5, when the test's client had disconnected, and logged "Task exception was never retrieved".
- **Cause:** the calls were repeated whenever they ended before one failure timeout, as measured at the request. That timeout follows the event loop's delay, so a pass that timed out could end just before it. `asyncio.shield` leaves the exception of a disconnected client's request unretrieved, also for proposals.
- **Fix:** the calls are repeated only after a change of the members. `run_shielded_request` discards a refusal that nobody awaits.
- **Tests:** the last two of `tests/simulator/test_evaluations.py`. The fault test is unchanged.
- **Cost:** none.
