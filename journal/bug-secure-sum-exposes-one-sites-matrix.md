# A secure sum gave away a matrix that one site trained alone or dominated

**Found by** a model acting as tester of the documented caveats.

**Symptom.** With five sites, any member computed one site's update of `head` from the committed model: to within 0.7% if only that site trained it, and 1% if it had 300 times the samples of each other site.

**Cause.** The contribution rule counted one unweighted distance over all matrices.

**Fix.** `merge/ring/withholding.py` applies a count and a weight limit to each matrix in each group, from the signed `amplitudes`. The scale names the matrices that fail, the sites send codes of 0 for them, and voters refuse a scale that omits one. Masks are removed only at the decided scale, so an earlier upload of the round reveals nothing. Every peer warns.

**The limit of 50.** Take 40 sites, one with 90,000 samples and the others with 100 to 9,400. If steps grow in proportion to the data, the largest weighted step is 20 times the sum of the others. Such a consortium must merge, so a limit of 10 was rejected, and so was subtracting the *k* - 2 largest others as colluders. The limit therefore prevents only the grossest exposure.

**Costs.** A layer that fewer than *k* sites of any one group train is no longer merged, nor is anything while one site dominates every matrix. A change of the withheld set costs a second upload.

**Vectors.** Their figure included the dither, so it did not show who had changed them, and a bias that one site trained was merged. An unchanged vector now has the figure 0, and one that fewer than *k* sites of a group change is withheld. Rounding noise is excepted (bug-rounding-noise-withholds-vectors.md).

**Visibility.** `log` showed a round that withheld everything as a merge. It now notes the tensors. Such a round counts toward `max_rounds`, like every round that merges nothing.

**Checks.** The simulator and the history checker took the entry's list on trust. `harness/withholding.py` now derives it from the submitted tensors, within the rounding of the summaries. `harness/repeated_updates.py` does so for `repeated_update`, which it also requires. The history checker's trainers never repeat, so it accepts that reason only after a change of members. The planted bug `needless_withholding` shows that it can fail.

**Still open.** Embedding rows, and the dominance within a small group: see bug-open-limits-of-sums.md.

**Tests.** `tests/merge/test_withheld_tensors.py`.
