# Open bugs of secure aggregation

**Found by** models that read the code for the list of known bugs, or acted as testers of the caveats. Each section says what stands in the way of a fix. The figures are from `python -m experiments.stricter_exposure_rules`, on synthetic data. The expected failures are in `tests/peer/test_known_leaks.py` and `tests/merge/test_withheld_tensors.py`.

## Exactly *k* sites stall after a revert: no fix is possible

Let the earlier sum be *S* = Σ *w*ᵢ*u*ᵢ over *k* sites, and let site 1 repeat *u*₁ in *S*′ with any weight *v*₁ > 0. Then *S*′ - (*v*₁ / *w*₁) *S* has no term of site 1, and so has at most *k* - 1 sites. With *v*₁ = 0, *S*′ itself has *k* - 1. The only safe case is that the difference vanishes, and that is merged already. Perturbing the base model would only turn the repeat into a near one. The trainer has to submit other weights, and `no_merge` names it.

## A sum of sign updates can be solved: no fix within the error bound

With weights 2 and 3, the four sums of two signs are at least 2 apart, and the bound of 5% allows an error of 0.3 for a total weight of 6. Noise that confuses them is differential privacy, which the trainer must add.

## Above 12 sites, one spare site is not enough: no weights hide a site among *k*

A difference cancels all sites whose factors are within 25% of each other, so *k* repeating sites need *k* factors that are each 1.25 times apart. For weights that fall by at least that ratio, (Σ*w*)² / Σ*w*² is below 2.25 / 0.25 = 9, so the new sum hides a site no better than 9 equal ones, however many there are. With the ratio 1.26, 12, 22 and 40 factors give 7.7, 8.6 and 8.7, and the heaviest three hold half of the sum. More factors would pass the count and leave the lightest sites without effect.

## Similar updates: a wider threshold would stall ordinary training

Repeats within 0.1% are recognized (bug-nearly-repeated-updates.md). One epoch in another order gave steps that are 0.2% to 21% apart, depending on the learning rate and the site's size. A threshold in that range takes some sites for repeaters whatever their seeds, and one such site stops a study of *k* sites after every revert. So a difference can still approximate an absent site's update to a few percent.

## Another learning rate: normalized sketches would not recognize it

After a revert, deterministic trainers halved their learning rate, and two models gave an absent site's update to within 3.7%. Scaled to equal length, the two steps of 20 SGD updates were 0.1%, 1% and 5% apart at the rates 0.001, 0.01 and 0.05, so these are similar updates as above. Each site would also estimate another factor, so that no such sum would pass as a repeat of the whole, and *k* sites would stall. The warnings no longer advise another learning rate.

**Failed attempt at both.** A prototype normalized the sketches and took a distance below 10% for a repeat. It passed both expected failures. But three real peers with Adam and a new seed in each round, two of them 1% to 2.3% from their earlier steps, then merged nothing after a revert; the current code merges them.

## Dominance below 50 times: a lower limit stops an ordinary consortium

With a limit of 10, both cases of `test_consortium_with_a_site_of_half_of_the_samples_is_merged` in which the steps grow with the data withheld their matrices. That consortium has a ratio of about 20, so any limit that merges it leaves a site readable to about 5%.

## Embedding rows: withholding them would stop their training

With Zipf frequencies over 30,000 tokens, 97% of the changed rows have fewer than *k* sites in a study of 100, 1,000 and 9,400 samples, and 91% in the consortium of 40 with *k* = 22; with *k* = 3 it is 0.7%. The sites would also have to learn the counts before they upload, which takes a second masked sum, and tells a site that holds a rare token that it is alone.

## One group's dominant site withholds a layer for all groups

A site with 52% of the samples outweighs the rest of its group this many times, and the limit is 50:

| Sites | Equal steps | Steps grow with the root of the size | Steps grow with the size |
|---|---|---|---|
| 40, in one group | 1.1 | 4.8 | 19 |
| 65 | 6.5 | 45 | 286 |
| 200 | 11 | 127 | 1,305 |

The group's owners would read that site's update to within 2%, so no merge with it is safe. Merging only the other groups would drop over half of the data in every round while the study seems to advance. So a round of format 5 merges no such layer, and the warning names the remedy, which is equal steps. Format 6 [lowers that site's weight](bug-dominant-site-stops-secure-merges.md).

## Other open leaks

See bug-successor-repeats-a-masked-sum.md, bug-stolen-key-reveals-recorded-uploads.md and bug-one-sites-booleans-are-readable.md.
