# Two committed models from one base model revealed a masked update

- **Found by:** a model acting as tester of secure aggregation, in two ways.
- **Symptom:** after a revert with deterministic trainers, the difference of two models was one site's update, to within 2%. Either the earlier round was plain, or a site had replaced its key.
- **Cause:** a header declared only earlier *masked* sums that had its own *key*, and only in a secure round.

## Fix

| Earlier round | This round | Rule |
|---|---|---|
| Plain | Secure | A repeated update hides nothing. If too few other contributors remain, nothing is merged until the repeating trainers change. |
| Secure | Plain | The rule for differences applies, with reweighting. If a site of the masked sum did not approve plain rounds, a peer does not send its repeat at all. |
| Secure, with another key | Either | The site with that name, or a new key with the same public distances, takes that key's part. |

A plain update from such a base model is announced only once it is complete, because only then is a repeat known.

## What a tester broke in the first fix

A model acting as tester of this fix found four more cases.

| First version | What happened | Now |
|---|---|---|
| The repeats of a plain round were merged alone, to get a new base model | That model was the old successor plus rounding noise, so the next sum revealed the update to within 1.6% | The round keeps the base model, so the tester's script no longer reaches that next sum |
| A new key took the weight ratio of the first similar update | With sign steps it was another site's, and exact repeats passed as reweighted | An assumed repeat cancels at any ratio |
| Only keys that had left were matched | A site that was added before its lost key was removed leaked as before | A new key matches any update |
| A plain round compared distances for the site's own key too | New sign steps counted as repeats, and nothing merged | It hashes the unencoded chunks |

A second tester found three more:

- The plain repeats were still merged alone if the hidden site missed that round. They never are now.
- A round that had withheld every tensor counted as an earlier sum, so the remedy for a dominant site stalled the study. A merge that keeps the base model is no earlier sum.
- The difference of two sums reveals a matrix that only one of the absent sites trains. Each header now declares the contributors of each matrix of its earlier sums, and the scale withholds a matrix whose difference has too few (`masking/matrix_differences.py`). That applies only if a site repeats itself, and costs the matrix one round.
- A round that withheld all weights still advanced the counters. The same weights then had another hash, so the next round's repeats were compared with no earlier sum. Integers are now withheld too if no changed float remains.

## Options that failed on paper

- Reweighting after a plain round. The owners saw parts of each plain update, so they can subtract the repeats one by one, whatever the weights.
- Assuming that each new key repeats a departed one. Three sites with one replaced key would never merge after a revert, whatever their trainers did. Equal distances are necessary for a repeat, so they limit the assumption.
- Treating an assumed repeat like a verified one. A sum of only repeats is merged as the same sum, and a wrong assumption would then expose the difference of one site's two updates. `EarlierSum.is_verified` prevents that.
- Comparing a plain update by its rounded distances. A false repeat would make a hidden update count as known, and a sum of only known updates is merged. The comparison uses the file's hash, or the exact distances.

## Cost

`EarlierSum` has two more fields. Distances have 8 bits, so a new key's update can be taken for a repeat by chance, which can cost a round. Sign updates of a new key always have equal distances, and can then need another learning rate.

**Test:** `tests/peer/test_earlier_sums.py`
