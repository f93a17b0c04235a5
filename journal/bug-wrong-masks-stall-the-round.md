# Masks that did not cancel stalled a round until a site restarted

- **Found by:** it was a documented limit, and takes a software or memory fault.
- **Cause:** the list is final, so every new leader repeated the same failing merge.
- **Fix:** a leader abandons a decided list, as `sum_unrecoverable`, if the round is an interval overdue and reassigning the chunks has not helped.
- **Cost:** a round that is that late for another reason is lost too, where a later leader might have merged it.
- **Test:** `tests/simulator/test_wrong_masks.py`
