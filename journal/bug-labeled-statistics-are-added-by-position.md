# Pooled statistics add labeled values by position

- **Found by:** a model acting as tester of the public interfaces.
- **Symptom:** three sites submitted `labels.value_counts()`, and got the totals 240 and 60 instead of 180 and 120.
- **Cause:** `np.asarray` drops the labels, and each site's order was that of its own frequencies.
- **Fix:** the client refuses a labeled value, also inside a list, unless each label equals its position. The error shows the conversion.
- **Rejected:** sorting by label, or accepting sorted labels. Two sites that each lack another label would still add different labels, and the ledger's layout has no field for them.
- **Cost:** a script that passed a sorted `Series` must call `reindex(LABELS, fill_value=0).to_numpy()`.
- **Test:** tests/client/test_labeled_statistics.py, with stand-ins because pandas is no dependency. pandas 3.1.2 was checked once; xarray, Arrow and Polars were not.
