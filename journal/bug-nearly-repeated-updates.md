# Nearly repeated updates cancelled after a revert

**Found by** a model reading the code for the list of known bugs.

**Symptom.** After a revert, three of four sites submitted their earlier weights again, one unit in the last place apart. The round merged them, so the difference of the two models was the fourth site's update.

**Cause.** A site recognized a repeat only by its hash.

**Fix.** A masked header has a sketch of the step, encrypted under the site's own key (`masking/sketches.py`). A step within 0.1% of an earlier one from the same base model is a repeat. A near repeat of a whole sum is merged only if *k* sites deviate, because the difference is the sum of the deviations.

**The threshold.** `python -m experiments.stricter_exposure_rules` trains a small network for one epoch, with three sizes and three learning rates:

| The second epoch has | Relative distance of the steps |
|---|---|
| The same order, and a gradient noise of 1e-6 | 9e-8 to 8e-7 |
| The same order, and a noise of 1e-3 | 9e-5 to 2.5e-3 |
| Another order | 2.2e-3 to 0.21 |

The noise stands in for a GPU's; none was measured. Eight sums estimate a distance to about 25%.

**Costs.** 34 bytes per masked header, and a pass over up to 4,096 elements of each run. A site whose steps do not depend on its seed needs another learning rate where a repeat stops the merge. A replaced key cannot read its old sketches, and plain rounds have none.

**Test.** `tests/peer/test_earlier_sums.py`.
