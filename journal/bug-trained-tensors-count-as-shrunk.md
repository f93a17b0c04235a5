# A trained tensor counted as shrunk, and was withheld in every round

- **Found by** a model acting as tester of secure sums, before the release.
- **Symptom:** three sites trained with 2, 8 and 30 steps per round. With inputs of small variance, BatchNorm's `running_var` stayed at 1 for all six rounds, while 0.5.0 reached 0.006. Under `Adam(weight_decay=1e-2)`, a LayerNorm's gain never trained. With 30 steps at every site, both were merged.
- **Cause:** a vector was shrunk if its decay rates agreed to within 1.2e-4, the rounding of 1,024 steps. A short run of real training meets that if all elements are near 1. The two other sites are then too few, and the withheld vector keeps the base that caused the error.
- **Fix:** a normalization statistic is never shrunk. Elements of one sign must keep their order and equality, and differ only by the rounding of the reported steps. `harness/withholding.py` had accepted the error, and now rejects it.
- **Tests:** `tests/peer/test_shrunk_matrices.py`.
- **Cost:** without a `step_count`, the decay of a gain is recognized only while its elements are equal, as after the initialization.
- **Open:** a matrix whose weight decay outweighs the gradient at only some sites is withheld if too few others remain. Under `Adam(weight_decay=1e-2)`, the input layer of a transformer that did not learn was withheld in 20 or more of 30 rounds, and equal step counts did not help. 0.5.0 withheld nothing. With 1e-3 and 1e-4, the criterion misjudged only a head of 32 elements, in 4 of 180 rounds, and nothing in a perceptron. [No threshold](bug-adam-l2-penalty-counts-as-a-contribution.md#the-failed-attempts-figures) separates such a step from the penalty alone. The class is kept, because the peers warn of a withheld tensor, but not of an exposed one. `tests/peer/test_open_exposed_matrices.py` has this case and the cost as expected failures.

## Options

Each ran a convolutional network, a perceptron and a transformer for 12 rounds, with four optimizers and three input scales.

| Additional criterion, for all vectors | Vectors that were still withheld |
|---|---|
| The elements keep their order | The transformer's gains in 5 of 12 settings, and a bias in front of BatchNorm in 1 of 24 |
| The rounding of `step_count` steps, with or without the order | No gain, but a bias in front of BatchNorm in 7 of 24 settings |

That bias has only decay and rounding noise, so the second criterion applies only to elements of one sign.
