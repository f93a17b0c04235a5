# Three sums from one base model revealed a masked update

- **Found by** a model that read the code for the list of known bugs.
- **Symptom:** seven deterministic sites merged a round. After a revert three of them merged, and after another revert three others. The first sum minus the other two was the seventh site's update. Likewise, three weightings of four repeated updates left two sites.
- **Cause:** the contribution rule compared a sum with one earlier sum at a time.

## Fix

The exact minimum over all combinations is the sparsest vector of a subspace. `ledger/sum_combinations.py` computes a lower bound instead, for each group's sum and for each of its matrices:

| Sites | How many count as cancelled |
|---|---|
| With a new step | None |
| That repeat the same one earlier sum | The most whose weight ratios are within 25% |
| That repeat the same two | The most that two coefficients cancel to within 25%, found by a sweep |
| That repeat three or more | All |

Earlier sums that are multiples of each other count once, and a new multiple is still merged. An earlier sum's absent sites count only if no other sum can cancel them. The voters see that for the round's other groups, and each header declares it for other rounds, as `is_overlapping`. Headers of format 3 lack that field, so their lists stay valid.

## Cost

- One more field in each `EarlierSum`.
- Deterministic trainers that return to one base model with a third set of sites or weights need at least *k* + 2 sites, and with a fourth they stall at any size, until they change their seeds. The bound is not tight there, so some refused sums would be safe. The same holds for small groups that were rearranged after the earlier round.
- The harness computes the bound from the submitted tensors, for a withheld matrix and for the simulator's refused sums. It stays more lenient than the peers: with several repeated or overlapping sums it counts no absent site, and an uncertain repeat always cancels. A refused sum is checked only in a study of one group whose members never changed. In 1,500 random histories of eight sites, it accepted all 645 refusals, and would have accepted one for 17 of the 855 merged sums.

## Tests

`test_sum_combinations.py` in `tests/peer` and `tests/ledger`. The second compares the bound with an exhaustive search.
