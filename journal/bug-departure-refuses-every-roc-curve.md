# A contributor's departure refused every further ROC curve

- **Found by** a model acting as tester of the results.
- **Symptom:** four sites pooled a curve, and one left. The other three could pool no curve, even of another test set. The error advised renaming an array, which `submit_score_histogram` did not permit.
- **Cause:** all histograms had the same array names, so the ledger counted them as one quantity.
- **Fix:** `sample_set` gives the histograms of other samples their own names, and the error names it. Each contributor still refuses if its two class counts equal those of an earlier curve. The ledger's rules are unchanged, so it works in format 5. The `report` of 0.5.0 shows such histograms as tables.
- **Rejected:** telling sample sets apart by their class counts alone. A test set that has grown by a few samples would pass without anybody's decision, and reveal the absent site's counts to within those few.
- **Cost:** two sample sets whose class counts are both equal at one site, by chance, count as one.
- **Test:** `test_sites_pool_the_curve_of_other_samples_after_a_removal`

## The same samples stay refused

The earlier expected failure required a second model's curve of the same samples. No exact one is safe. Its rates are multiples of one over each class count, so it gives both counts even without the histograms. The first curve's counts minus those are the absent site's cases and controls. Noise that hides them must be as large as that site, so the curve would no longer be the pooled one.
