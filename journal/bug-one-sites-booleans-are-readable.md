# A masked sum shows the booleans and counts that one site changes (open)

- **Found by** a model that read the code, as the remainder of bug-lanes-expose-one-site.md.
- **Symptom:** an owner reads how many sites changed each boolean or count, and the sum of their values, even if that is one site and the merge discards the change. It does not learn which site.
- **Cause:** these elements are merged by a vote, which the owner counts in the unmasked sum.
- **Test:** `test_booleans_that_one_site_changes_are_not_readable`, an expected failure.

## No encoding of a single upload can fix it

Take three sites with the bits *a*, *b* and *c*, of which the first owns the chunk. It computes their majority from its own state, the two other uploads and the released seeds, none of which depends on *a*. So it can repeat that computation for both values of *a*. With 0 it gets *b* AND *c*, and with 1 it gets *b* OR *c*. Together they show whether exactly one other site set the bit, whatever the encoding and the masks are. Every member of such a study contributes, so no other owner is available.

A fix needs messages that depend on the owner's input, that is, an interactive protocol for a threshold in every round. A second masked sum of only the flags is not enough, because it shows the same count. Index tensors avoid the problem, since a site publishes whether it changed one, and all changed ones must be equal. That rule would discard the counts and flags that sites change in different elements.

A site keeps such a tensor private by declaring it local.
