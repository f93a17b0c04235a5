# A correct step is scaled down beside much shorter ones

**Found by** a model acting as tester of the merge in format 6. It came with [the weight limits](update-weights.md), and is open.

**Symptoms,** on real peers:

| Case | Format 5 | Format 6 |
|---|---|---|
| Four sites train five digits for 40 rounds, and a fifth starts with the other five. Accuracy after 2, 5 and 7 more rounds | 0.84, 0.91, 0.92 | 0.48, 0.51, 0.90 |
| One of two sites has 1/200 of the learning rate. The merged step, in units of the correct one | 0.50 | 0.005 |

The first case ends by itself, because the other sites' steps grow once the model moves. The second lasts, and `divergent_update` names the correct site. In a simulation, uneven studies without a newcomer never reached the limit: sites of 13 samples beside one of 1,200, and sites with a single class.

**Cause.** The expected distance is the lower median.

**Why it stays.** Up to a common factor, the headers equal those of a round in which the distant site has diverged, so no rule on the headers separates the two. The upper median, or an exemption for a site's first rounds, would let that site ruin the model, which is worse than a delay. `max_distance_ratio = 0` and `clipped_mean` have no such limit.

**Test.** `test_correct_step_is_not_scaled_down_beside_much_shorter_ones` in `tests/ledger/test_update_weights.py` is expected to fail.

## Failed attempt: another reference distance

`python -m experiments.reference_distance` has prototypes of the product's formula with other expected distances. Each cell is the lowest and the mean accuracy in rounds 2 to 10 of the event, as the mean of five seeds. The first three rows need no limit, and the others have one faulty site. *Late* is round 41. In a *decayed* study, the learning rate has then fallen to 1/68.

- *Lower median* is the product's rule.
- *Upper median* limits a step only if a strict majority is far below it.
- *Previous* takes the last merge's median if that is larger, and *peak* the largest median of any merge, which is usually one of the first.

| Sites | none | lower median | upper median | previous | peak | peak / 6 | peak / 12 | peak / 24 |
|---|---|---|---|---|---|---|---|---|
| 5, new classes | 0.83, 0.91 | 0.50, 0.67 | 0.50, 0.67 | 0.50, 0.69 | 0.83, 0.91 | 0.83, 0.91 | 0.50, 0.82 | 0.50, 0.68 |
| 2, 1/200 of the rate | 0.67, 0.84 | 0.12, 0.13 | 0.67, 0.84 | 0.12, 0.13 | 0.12, 0.13 | 0.12, 0.13 | 0.12, 0.13 | 0.12, 0.13 |
| 2, 1/200 of the rate from round 5 | 0.91, 0.93 | 0.90, 0.91 | 0.91, 0.93 | 0.91, 0.91 | 0.91, 0.93 | 0.91, 0.93 | 0.91, 0.93 | 0.91, 0.93 |
| 2, 200 times the rate | 0.09, 0.09 | 0.55, 0.76 | 0.09, 0.09 | 0.55, 0.76 | 0.55, 0.74 | 0.55, 0.76 | 0.55, 0.76 | 0.55, 0.76 |
| 2, noise at 900 | 0.05, 0.10 | 0.62, 0.84 | 0.05, 0.10 | 0.62, 0.84 | 0.62, 0.84 | 0.62, 0.84 | 0.62, 0.84 | 0.62, 0.84 |
| 5, noise at 900, late | 0.04, 0.09 | 0.96, 0.97 | 0.96, 0.97 | 0.96, 0.97 | 0.96, 0.97 | 0.96, 0.97 | 0.96, 0.97 | 0.96, 0.97 |
| 5, 100 times the rate, late | 0.09, 0.10 | 0.96, 0.97 | 0.96, 0.97 | 0.96, 0.97 | 0.95, 0.96 | 0.96, 0.97 | 0.96, 0.97 | 0.96, 0.97 |
| 5, wrong labels, late | 0.94, 0.95 | 0.94, 0.96 | 0.94, 0.96 | 0.94, 0.96 | 0.94, 0.95 | 0.94, 0.96 | 0.94, 0.96 | 0.94, 0.96 |
| 5, initial rate, decayed | 0.94, 0.95 | 0.94, 0.94 | 0.94, 0.94 | 0.94, 0.94 | 0.94, 0.95 | 0.94, 0.95 | 0.94, 0.95 | 0.94, 0.95 |
| the same, wrong labels | 0.49, 0.75 | 0.94, 0.94 | 0.94, 0.94 | 0.94, 0.94 | 0.49, 0.75 | 0.60, 0.82 | 0.94, 0.94 | 0.94, 0.94 |
| the same, a third of that rate | 0.90, 0.92 | 0.94, 0.94 | 0.94, 0.94 | 0.94, 0.94 | 0.90, 0.92 | 0.90, 0.92 | 0.92, 0.93 | 0.94, 0.94 |
| the same, 2 sites | 0.43, 0.70 | 0.95, 0.95 | 0.43, 0.70 | 0.95, 0.95 | 0.43, 0.70 | 0.43, 0.70 | 0.56, 0.79 | 0.93, 0.94 |
| 5, noise at 900, decayed | 0.68, 0.81 | 0.94, 0.94 | 0.94, 0.94 | 0.94, 0.94 | 0.89, 0.92 | 0.94, 0.95 | 0.94, 0.94 | 0.94, 0.94 |

- **The previous median hardly helps.** A converged study has had short steps for many rounds, and so has a study whose learning rate was always too low at one of two sites.
- **The upper median repairs the two sites, and lets one of two ruin the model** (0.09 instead of 0.76). A rule that ignores a common factor cannot do better, because the distances 0.005 and 1 are a multiple of 1 and 200.
- **The peak repairs the new data, and admits a site that has wrong labels and a restarted schedule** (0.49 instead of 0.94). Both steps are within a few times the study's first ones.
- **No fraction of the peak separates them.** At 1/12 the new site still starts at 0.50, while a faulty one of two already lowers the accuracy to 0.56. At 1/24 the gain is gone.

So the rule is unchanged. Only the data can tell the two steps apart, such as the other sites' scores of the merged model.
