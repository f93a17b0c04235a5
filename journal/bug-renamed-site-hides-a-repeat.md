# A renamed site did not find its former key's updates

- **Found by** a model that read the code.
- **Symptom:** a site replaced its key, and was later readmitted under another name. It then declared no repeat of the first key's plain update if the file had other metadata, so that update counted as hiding the others. This was shown on a ledger in memory, and not on real peers.
- **Cause:** `list_earlier_sums` linked two keys only by their names.
- **Fix:** it also uses the links of `ledger/key_links.py`. An equal name still counts, because a reused name is ambiguous.
- **Cost:** none.
- **Test:** `tests/ledger/test_renamed_site_repeats.py`
