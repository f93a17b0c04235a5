# An unchanged update escaped `max_sample_count_ratio`

**Found by** a model acting as tester of the core.

**Symptom.** One of five sites submitted the base model with 256^3 times the others' `sample_count`. Six rounds merged five updates each and kept the same model, with `mean` and `median`, and no peer warned.

**Cause.** The rule and its warning ignored updates with a `distance` of 0, because their sample counts are no reference for the others. The merge still gave them their full weight.

**Fix.** `find_dominant_unchanged_sites` compares each unchanged update with the largest non-dominant trained one. It needs no minority, because the exclusion discards no training. `divergent_update` covers lower ratios. The rule starts after a study's first entry of format 4, so earlier entries and decided lists replay as before.

**Cost.** A site that only evaluates is excluded if it really has 10,000 times the samples of every training site.

**Tests.** `tests/ledger/test_outlier_gaps.py`. The simulator and the history checker have no sample counts this far apart, and model neither rule on sample counts.
