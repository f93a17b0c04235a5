# An update at hundreds of median distances is merged at full weight

- **Found by** a model that listed the limits in the manual.
- **Symptom:** with five sites, noise at 900 median distances reduced a classifier's accuracy from 0.726 to 0.097. The round only warned with `divergent_update`, and a majority had to revert.
- **Cause:** `max_distance_ratio` is 1,000 by default, and `mean` has no limit below it.
- **Fix:** format 6 scales a step beyond 12 expected distances down ([the design and its figures](update-weights.md)).
- **Tests:** `tests/ledger/test_update_weights.py` and `tests/peer/test_update_weights.py`. They replace the expected failure, which required an exclusion.
- **Cost:** a round with such an update merges only after its seal, and a secure one uploads twice when the factor changes. A format 5 study needs `study upgrade`.
- **Open:** the rule compares the matrices, because the BatchNorm statistics of healthy sites reach 95 median distances. So an update whose vectors alone diverge keeps its full weight. A faulty site with *n* times the median's steps may be 12 *n* times as far.

## Failed attempt: a lower default

Format 5 permits another default for new studies. `python -m experiments.default_distance_ratio SITE_COUNT` trains a linear classifier on synthetic data, with one seed and the ledger's own outlier rule. One site has half of the samples, and every site trains one epoch. The faulty site is a small one, at 0.9 times the limit.

| `max_distance_ratio` | 5 sites, faulty (healthy: 0.726) | 40 sites, faulty (healthy: 0.889) | 40 sites, healthy | 200 sites, healthy |
|---|---|---|---|---|
| 1,000 | 0.097 | 0.825 | 0.889 | 0.955 |
| 300 | 0.131 | 0.882 | 0.889 | 0.955 |
| 100 | 0.267 | 0.888 | 0.889 | 0.955 |
| 30 | 0.569 | 0.891 | 0.889 | 0.869, without the large site |
| 10 | 0.686 | 0.825 | 0.838, without the large site | 0.869, without the large site |
| Prototype for format 6 | 0.707 | 0.890 | 0.889 | 0.955 |

A default of 100 or 300 passes the expected failure, and still ruins the small study. A default that protects it excludes half of a large study's data in every round. A default that grows with the member count fails too: healthy sites of a BatchNorm network reached [95 median distances among five](outliers-and-reverts.md#the-warnings-threshold), because the same setting limits the distance over all floats. So the default is unchanged.

## Rejected without a prototype

- `clipped_mean` as the default needs `clip_distance`, which depends on the model and the learning rate.
- A site could refuse its own update by the last merge's median. After a warm-up or an unfreezing, every site would refuse, and no merge would ever raise that median.

## The prototype

It scales a step down to 5 median distances, times the site's sample count over the median one if that is above 1. It does not limit a faulty large site as tightly.
