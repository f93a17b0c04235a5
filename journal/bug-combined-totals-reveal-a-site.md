# Three totals, or a renamed array, revealed one site's statistics

- **Found by:** a model acting as tester of pooled statistics.
- **Symptom:** the totals of {a, b, c}, {c, d, e} and {a, b, d, e} give the values of c. So did two totals whose arrays had different names, which the error even suggested.
- **Cause:** the ledger compares two statistics at a time, by their arrays' names.
- **Fix:** each contributor checks the span of the contributor sets before it declares (`peer/statistic_exposure.py`). It recognizes a renamed array by unmasking its own earlier payloads from the log, which also works with a new disk.
- **Rejected:** comparing all arrays, or all of one shape. After one join or removal, a study could then never pool another scalar. Searching for combinations of any number of sites below `min_updates` is the minimum distance of a code, so the check covers one and two.
- **Cost:** if a study's statistics have different contributors, a submission reads the whole ledger.
- **Open:** a renamed array with rescaled or regrouped values or fewer than 16 significant bits, and two requests of one site at the same time under different array names. A rescaled scalar cannot be recognized, because any two are multiples of each other. Peers of 0.5.0 skip the contributors' checks, and format 5's rules cannot change, so that ends with the upgrade. `tests/peer/test_open_leaks.py` has the expected failures of both.
- **Tests:** the last two of `tests/faults/test_statistics.py`, which replace the expected failure on the ledger's rule, and `tests/peer/test_statistic_exposure.py`.

The last digits of a float total have [their own file](bug-float-total-reveals-a-small-value.md).
