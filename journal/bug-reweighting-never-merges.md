# With k of 6 or more, reweighting failed in every round

- **Found by:** a model acting as tester of secure aggregation.
- **Symptom:** after a revert, seven deterministic sites with `min_updates = 6` never merged.
- **Cause:** there were five weight factors, so two of the sites always cancelled together.
- **Fix:** a second attempt uses twelve factors, from 2 to 68.
- **Limit:** *n* sites merge if *n* - ceil(*n* / 12) is at least *k*. Factors must differ by 25%, so 23 of them would span 140 times, and the heaviest three would hold half of the new sum. That defeats a *k* of 22; bug-open-limits-of-sums.md has the proof.
- **Cost:** one more round without a merge, and one round with uneven weights.
- **Test:** `tests/peer/test_earlier_sums.py`
