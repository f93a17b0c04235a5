# `audit` crashed on a model that ledger format 1 committed under `keep_last`

**Found by** a model acting as tester of the operator's tools, with a study of release 0.1.0.

**Symptom.** `audit` and `verify --bundle` ended with `KeyError: 0`, also for bundles of 0.1.0.

**Cause.** An audit starts a history just before the model's entry. Format 1's retention assumed that every history has round 0, and dropped it.

**Fix.** It starts with the history's own first round.

**Cost.** None: the same retention starts from another round.

**Test.** `test_history_can_start_before_any_entry_of_format_1` in `tests/ledger/test_retention.py`.
