# The limits of an update's weight

**Problem.** A distant update [ruined the model](bug-distant-update-is-merged.md), and a dominant one [stopped all secure merges](bug-dominant-site-stops-secure-merges.md). Excluding either loses a healthy large site in every round. Both need a lower weight, which changes what a merge computes, and so format 6.

The figures are from `python -m experiments.influence_limit`: 15 rounds on scikit-learn's digits with uneven labels, as the mean test accuracy of three seeds. Each cell has a perceptron with SGD, and then a BatchNorm network with Adam. The rules there are prototypes of the same formulas.

## Distant steps

"*a* to *b*" scales a step beyond *a* expected distances down to at most *b*.

| Sites | none | 4 to 2 | 8 to 8 | 8 to 2 | 4 to 2, share 1 | 12 to 2 | 12 to 2, gradual |
|---|---|---|---|---|---|---|---|
| 5 equal | 0.816, 0.919 | 0.816, 0.919 | 0.816, 0.919 | 0.816, 0.919 | 0.816, 0.919 | 0.816, 0.919 | 0.816, 0.919 |
| 5, half of the samples | 0.895, 0.929 | 0.895, 0.929 | 0.895, 0.929 | 0.895, 0.929 | 0.895, 0.929 | 0.895, 0.929 | 0.895, 0.929 |
| 40, half of the samples | 0.958, 0.971 | 0.958, 0.971 | 0.958, 0.971 | 0.958, 0.971 | 0.958, 0.971 | 0.958, 0.971 | 0.958, 0.971 |
| 5, ten times the steps | 0.856, 0.900 | 0.856, 0.900 | 0.856, 0.900 | 0.856, 0.900 | 0.856, 0.900 | 0.856, 0.900 | 0.856, 0.900 |
| the same, no step_count | 0.856, 0.900 | 0.752, 0.902 | 0.856, 0.900 | 0.856, 0.900 | 0.826, 0.902 | 0.856, 0.900 | 0.856, 0.900 |
| 30 times, no step_count | 0.860, 0.888 | 0.597, 0.830 | 0.836, 0.887 | 0.597, 0.830 | 0.597, 0.830 | 0.753, 0.888 | 0.857, 0.888 |
| 5, other images from round 8 | 0.650, 0.462 | 0.650, 0.462 | 0.650, 0.462 | 0.650, 0.462 | 0.650, 0.462 | 0.650, 0.462 | 0.650, 0.462 |
| 5, noise at 11 | 0.825, 0.879 | 0.748, 0.897 | 0.789, 0.889 | 0.748, 0.897 | 0.748, 0.897 | 0.825, 0.879 | 0.825, 0.879 |
| 5, noise at 30 | 0.816, 0.625 | 0.743, 0.890 | 0.770, 0.875 | 0.743, 0.890 | 0.743, 0.890 | 0.743, 0.890 | 0.752, 0.890 |
| 5, noise at 900 | 0.113, 0.097 | 0.732, 0.891 | 0.745, 0.868 | 0.732, 0.891 | 0.732, 0.891 | 0.732, 0.891 | 0.732, 0.891 |
| 5, 100 times the rate | 0.097, 0.617 | 0.659, 0.908 | 0.494, 0.732 | 0.659, 0.908 | 0.659, 0.908 | 0.659, 0.908 | 0.659, 0.906 |
| 5, noise at 900 with half | 0.082, 0.112 | 0.593, 0.560 | 0.169, 0.204 | 0.593, 0.560 | 0.593, 0.560 | 0.593, 0.560 | 0.593, 0.560 |
| 20 equal | 0.702, 0.903 | 0.702, 0.903 | 0.702, 0.903 | 0.702, 0.903 | 0.702, 0.903 | 0.702, 0.903 | 0.702, 0.903 |
| 20, noise at 900 | 0.117, 0.118 | 0.680, 0.901 | 0.679, 0.896 | 0.680, 0.901 | 0.680, 0.901 | 0.680, 0.901 | 0.680, 0.901 |

- **The plan's rule, a limit of about 5 that also is the target, fails twice.** A first run with 4 to 4 slowed a site with ten times the steps and no `step_count` (0.824 instead of 0.856). With 8 to 8, a faulty site with half of the samples still ruins the model.
- **So the target is far below the limit.** A step at hundreds of median distances is no evidence of anything. It keeps its expected length, because in a secure round of three it must hide the other two.
- **A hard edge harms a site just beyond it.** The gradual rule, which is the product's, divides by the square of the excess. It costs a site with 30 times the steps and no `step_count` 0.003.
- **Noise that a model tolerates is scaled too,** together with that site's true step: 0.752 instead of 0.816 for the perceptron at 30.
- **The expected distance follows `step_count`.** The plan used the sample count, which gives the large site of 40 over 100 median distances even if all take equal steps.
- **Sparing sites with a small share** protected no better, and still slowed the healthy site.

## Dominant sample counts

One site has 52% of the samples, and every site's steps grow with its data. At 65 sites no round reached the limit, because a real step grows less than its number of steps. At 200 sites in four groups, nearly every round did.

| 200 sites | Accuracy | Loss |
|---|---|---|
| No limit, which a secure round would withhold | 0.970, 0.976 | 0.105, 0.192 |
| A shorter step | 0.970, 0.977 | 0.108, 0.112 |
| A lower sample count | 0.970, 0.977 | 0.102, 0.149 |

The lower count was chosen, although these runs do not separate the two. If a site dominates the whole study, a shorter step would divide the learning rate, whereas a lower count hardly changes the mean.

## Deviations from the plan

- **No setting `max_influence`.** `max_distance_ratio = 0` already turns off the rules for distances, and `clipped_mean` has its own limit.
- **No new arithmetic.** A scaled step takes the path of a clipped one, in C and in NumPy.
- **Powers of two.** A secure site must encode again if its limit changes. The predicted scale repeats the last limits, so a study with a lasting imbalance uploads once, except when a ratio crosses a power of two.
- **The plan missed repeated updates.** A site signs its `weight_ratio` before its limit is known. Without `limit_weight_ratios`, two sums that differ only in one site's limit would pass as equal, and their difference would be that site's update.

## Rejected without a prototype

| Option | Why |
|---|---|
| The previous round's median as the reference, which each site knows before it encodes | The first round, in which a wrong learning rate shows, would have no limit. |
| The site signs a scaled update again | That takes a round trip, and a site that has failed since cannot do it. |
| Larger groups | A lane holds the sum of 64 codes. |
