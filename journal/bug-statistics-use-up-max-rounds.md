# Pooled statistics could finish a study before it trained

- **Found by:** it was a known issue.
- **Cause:** an entry repeats its round's commands, so a round ends after 8 MiB of them, and every entry counted toward `max_rounds`.
- **Fix:** the state counts the entries that have a statistic's payload, but no update and no change, and `last_round` adds them. The status reports that round as `max_rounds`, so clients and schedules did not change.
- **Rejected, not built:** a larger limit, because the 4 MiB of totals that a study may have take 5.5 GB of payloads as floats from 40 sites. Refusing statistics in the last round, because the earlier rounds would still be lost.
- **Limits:** a schedule's progress includes those rounds. In a study that is not paused, commands beyond the limit still wait for the round's end.
- **Test:** `tests/simulator/test_statistics.py`
