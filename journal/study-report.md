# The report of a study

## Problem

A consortium had to build its paper's tables from `log --csv`, and could not get a pooled AUC at all: the mean of the sites' AUCs ignores every pair of samples from two sites.

## Bins of the scores

The sites need equal bins before anybody has seen the scores. The table has the largest difference from scikit-learn's AUC in 20 runs with 2,000 float32 probabilities, 20% positives and 1,000 bins.

| Logits: center, deviation | Equal in the probability | Equal in the logit, ±20 | Equal in asinh(logit / 0.1), chosen | Its stated bound |
|---|---|---|---|---|
| 0, 1 | 0.00007 | 0.0003 | 0.00009 | 0.0008 |
| 0, 10 (confident) | 0.020 | 0.0002 | 0.0001 | 0.002 |
| 0, 40 (saturated) | 0.052 | 0.018 | 0.00008 | 0.046 |
| 0, 0.01 (barely trained) | 0.007 | 0.080 | 0.002 | 0.018 |
| 12, 1 | 0.279 | 0.0005 | 0.003 | 0.022 |
| -7, 0.3 (rare disease) | 0.091 | 0.001 | 0.006 | 0.041 |
| -3, 0.02 | 0.032 | 0.062 | 0.067 | 0.208 |

No fixed bins resolve the last row, so the report states the bound beside each AUC. A first pass that pools quantiles would resolve it, at the cost of a second statistic that waits for every site. It was not built.

## The interval

Coverage of a 95% interval in 1,000 binormal runs per case. The positives' deviation is 1 or 2.5 times the negatives'.

| Positives, negatives, AUC, deviation | DeLong | DeLong on the logit | Newcombe | Both of the last, chosen |
|---|---|---|---|---|
| 200, 800, 0.85, 1 | 0.949 | 0.954 | 0.959 | 0.959 |
| 200, 800, 0.85, 2.5 | 0.946 | 0.950 | 0.871 | 0.950 |
| 200, 800, 0.99, 2.5 | 0.838 | 0.887 | 0.916 | 0.952 |
| 30, 30, 0.99, 2.5 | 0.560 | 0.674 | 0.938 | 0.962 |
| 30, 1000, 0.95, 2.5 | 0.794 | 0.835 | 0.846 | 0.912 |
| 10, 100, 0.85, 2.5 | 0.808 | 0.856 | 0.841 | 0.897 |
| Range of all 40 cases | 0.333 to 0.956 | 0.441 to 0.966 | 0.829 to 0.996 | 0.897 to 0.996 |

DeLong's variance vanishes with the misordered pairs, and Newcombe's assumes the distributions' shape. Their union is at most 12% wider than the logit interval up to an AUC of 0.85. At 0.99 with 2,000 positives it is up to 46% wider than necessary.

## Hidden counts

| Option | Result |
|---|---|
| Hide only the small cells | The total reveals one. |
| Also hide the smallest other cell | The choice is information: in `[11, 11, 10]`, the hidden cells add up to 21, and the larger is at most 11. |
| Two hidden cells in each row and column | A cell that connects two hidden blocks still follows from the margins. |
| Round every count | Stronger against differences, but a paper's cohort table must be exact. |
| Hide a product of index sets, selected by position | Chosen. It hides too much of a large, sparse table. A test checks by rank that no margin determines a cell. |

A curve whose every step has 10 samples of both classes would draw a perfect classifier as the diagonal, so a step may also have none. The first version showed each curve's class counts. With one curve per class, two of them and the total revealed the third.

## Plots and time

The dashboard's charts are scripts for small panels with three ticks. A report is mailed and printed, so it has static SVG. ElementTree escapes all text, and needs no new dependency.

On one core of a busy machine, three runs took 0.42 to 0.65 s for three sites and two folds. With 72 sites and 5,000 rounds they took 4.5 to 5.8 s and 88 MB, for a file of 147 KB. That ledger had no snapshot, and `log --best` took 5.8 s on it.
