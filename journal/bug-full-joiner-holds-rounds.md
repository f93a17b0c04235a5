# A joiner with a full disk held each round until its deadline

- **Found by:** a model acting as tester of [an earlier fix](bug-member-changes-lose-models.md), which caused it.
- **How it showed:** a study with `close_early` and an interval of 600 s committed four rounds per second. It then needed a joiner whose disk held 40 of the 60 retained models, and committed nothing for the remaining minute of the test.
- **Cause:** the leader waited for the next members' downloads without asking whether they could end.
- **Fix:** a heartbeat of protocol 8 says whether the backfill lacks space. The leader waits only if every missing model can still reach a majority (`can_store_missing_models`).
- **Rejected, not built:** a timeout on the count of held models. It would delay every round, and end the wait during one slow download.
- **A joiner of 0.5.0** does not report that, and still held every round. For such a site, the leader now takes four failure timeouts plus twice the time of its concurrent downloads without a new model for a full disk (`replica/backfill_monitor.py`). The verdict lasts until the site gains a model or restarts, so each leader waits once.
- **Test:** `test_joiner_without_space_for_older_models_does_not_hold_rounds_until_their_deadline`
