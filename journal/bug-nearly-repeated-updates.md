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

The noise stands in for a GPU's; none was measured.

**Gaps of the first version,** found by a model acting as tester of the encodings:

| Gap | Fix |
|---|---|
| Eight sums and a threshold of 0.1% missed 17% of the repeats at 0.07%, and two misses let a round merge. | 32 sums and a threshold of 0.2%. The estimate is the root of F(32, 32): it misses 8 in 100,000 repeats at 0.1%, and counts 30% of the steps at 0.22%. |
| A model that trains only vectors, or only late rows of a large matrix, had a sketch of 0. | The vectors are sketched if the matrices' sums are 0, and runs are sampled with a stride. |
| A repeated sum recreated the earlier model under another hash, so the next round's repeats were not compared. | `list_comparable_rounds` follows repeated sums. Reweighting them instead would stall every study of *k* sites. |
| A matrix that the earlier round had withheld was withheld again as `repeated_update`. | A sum of 0 has no difference. |

Replayed steps drift apart, so in some round the threshold splits the sites, and *k* sites would stall there. A step within 5% is therefore `is_similar`, which counts only toward a repeat of the whole sum. A stall now needs one site below 0.2% and another above 5%, or a clipped update whose rounded distance changes.

**Costs.** 130 bytes per masked header, and a pass over up to 4,096 elements of each run. A site whose steps do not depend on its seed needs another learning rate where a repeat stops the merge. A replaced key cannot read its old sketches, and plain rounds have none.

**Tests.** `tests/peer/test_earlier_sums.py` and `tests/peer/test_near_repeats.py`.
