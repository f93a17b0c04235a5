# The contribution rule

## Problem

With 9 members and `min_updates = 6` the manual promised protection from four colluders, and two sufficed. Three
special cases each had their own constant: `min_updates` counted listed updates, a group needed three at a distance
above 0, and a difference of two sums needed three. Updates that changed only BatchNorm statistics passed all of them.
After a removal and a revert, deterministic trainers were excluded as `repeated_update` in every later round.

## Who contributes

| Option | Result |
|---|---|
| Distance above 0 | A forward pass changes BatchNorm statistics, so an evaluating site counts. |
| Every tensor or segment needs no or enough sites | Not built. It would stop every study in which sites train different heads, experts or embedding rows. |
| A threshold on the weighted change | Not built. Sizes span 94 times and the steps grow with them, so three honest sites could stall. |
| **The matrices' distance, above 1 / `max_distance_ratio` of the largest** | Kept. The headers already had that distance, and healthy sites stay within 4.4 times its median (outliers-and-reverts.md). |

A group needs `min_updates` too, but at most *g* // 2 + 2: a majority of the group recovers the seeds anyway, and
`min_updates = 64` could otherwise never merge with groups of 16.

Three more holes appeared while the rule was written down. All sites doubling their sample counts counted as no
repetition, although the sums are multiples of each other; the rule now compares weight ratios, within 25%. A removal
rearranges the groups, so that every pair of group sums differs widely while the two models differ by one site; headers
now also declare the total. A shortcut skipped the search for earlier sums after any merge, although a repeated merge
can reproduce an earlier base model.

## Continuing after a revert

Five sites made the sum *S*, one was removed, and four repeat themselves. Every subset of the four either has fewer
than three sites or differs from *S* in fewer than three.

| Option | Result |
|---|---|
| Leave out repeated updates until the difference is large enough, as format 2 did | Needs twice the bound in sites. It drops the largest sites, and tells them that they can subtract themselves. |
| Perturb the base model | Not built. A trainer that is seeded by the model's hash would pass, but a real one returns nearly the same step, and the leak remains. |
| A warning only | The study stays stopped until every site changes its trainer. |
| **Different weights for one round** | Kept. Any multiple of *S* cancels only the sites with one factor. |

The factors are 2, 3, 5, 8 and 12. Closer ones nearly cancel, and wider ones let one site dominate the new sum. A peer
applies its factor to `sample_count`, so no codec or reference merge changed. It does so only after a round that merged
nothing, because before that it cannot know whether the others repeat themselves; that costs one round.

On five real peers with independent Gaussian steps, each remaining member's least-squares estimate of the absent site's
update, from both models and its own update, was 53%, 53%, 61% and 67% off. One sum of five gives sqrt(3/4) = 87% by
calculation, and a permitted sum of three gives 71%. So the bound in sites holds, but the difference hides less than
three equal sites do. With deterministic trainers, 14 of the 15 rounds after the revert merged, where none had before.

No weights help if the two sums have exactly *k* sites together: two equations always eliminate one of them.
So with three real peers of which one or two repeat themselves, every round after the revert commits without a merge,
also the reweighted ones. A peer cannot end that: the difference is safe only if the repeating site adds new randomness
as large as its update, which would be noise in the model. The remedy of a new seed works in the next round, but only
once every repeating site has applied it. The warning used to name all sites and to promise the reweighting. It now
applies the rule to perfectly separated weights, and if they fail too, names only the sites that repeat.

## Upgrade

A decision has no format version. Until a study's first entry of format 3, a masked list may satisfy either rule, so a
list that was decided before the upgrade is still merged. The rule for sample counts starts after that entry.

## Dominant sample counts

A site that reported voxels held 99.99999% of the weight from its first round. A ratio to the median would exclude a
real site with half of the samples among many tiny ones. A ratio to the total of the others misses a pixel count among
40 sites, where it is only 6,500. The kept rule excludes a minority at 10,000 times the next smaller site, and warns at
100 times the total of the smaller ones. Both constants are judgments, not measurements.

## Integers and booleans

The maximum let one small site turn the index 0, 1, 2, 3 into 3, 2, 2, 3, and it also garbled a permutation that all
but one site made alike. The masked mean did the same.

| Option | Result |
|---|---|
| The weighted median | Neither group results nor masked sums can compute it. |
| A vote weighted by samples | The masked sum of the weights would name the sites that changed each element. |
| Exclude updates that disagree with the majority | Needs a public hash of each site's values, and excludes sites whose counts differ legitimately. |
| **An element changes only if most updates change it** | Kept. It is a sum, and takes the old rule over the changed values. |

An int64 scalar keeps the old rule, so BatchNorm counters advance even if most sites only evaluate, and a model without
other integers merges to the same bytes as before. Sites that all changed an index, each differently, still got a mixture
(bug-index-becomes-a-mixture.md).
