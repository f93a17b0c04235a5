# The last model without a site

## Problem

After a withdrawn consent, the members need a model without that site's updates. `keep_last` had usually pruned it, and `log` cannot show it across reverts, key replacements and successors.

## Options

| Option | Result |
|---|---|
| Keep the model of the round that admits a site | Too early if the site starts to train later, and it does not cover founders. |
| Keep the base of each key's first merge | After a revert that undoes the site's updates, the study trains on without it, and the newer base is pruned. Each replaced key costs a useless model. |
| Keep the base of each merge that adds a site ID to the model's contributors | Chosen. The same index answers `audit --without` from the snapshot, without reading the entries. |

Only the last was built. A seeded test compares it with explicit sets.

## Traps

- The hashes omit None only among the top-level settings. A fourth key of `[retention]` with the default None would have changed every study ID, so its default is unset.
- A peer that starts at a checkpoint cannot know a first contribution. It prunes nothing until it has all entries, as with `keep_best`.
- A successor usually lacks the withdrawn site, and its own ledger then shows no contribution. The audit fails without the predecessor's ledger.
- The members delete affected models by narrowing the policy, which also deletes the other sites' base models if one of those is affected. Dropping single models needs a new ledger format.
