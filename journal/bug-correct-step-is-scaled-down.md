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
