# Short-lived masking keys

## Problem

The pair seeds of a secure round came from the two sites' identity keys and the public ledger. An owner receives masked chunks and the released self seeds. If it kept them, a site's `identity.key`, stolen at any later time, opened that site's chunks of every past round.

## Options

Only the last one was built.

| Option | Result |
|---|---|
| Keys that exist only in memory, exchanged in each round | A restart between two sites' uploads leaves masks that do not cancel. Every site would have to upload again, or that pair's seed would have to be released. |
| Keys in the leader's scale | It would cover round 1 too. But the pair masks could no longer be computed before a leader's first directive, and a new key would replace the scale. |
| A hash ratchet per pair | A lost disk needs a new exchange anyway, and a joiner too. |
| Signed claims in the entry | 160 bytes and one signature check per member and round. The signature protects nothing: the seed also depends on both identity keys. |
| Each entry lists the next round's public keys, which the leader copies from the statuses | Chosen: 34 bytes per member, and no further message |

A site offers a key only after it is durable, so a restart costs nothing. The file has two slots, and a new key overwrites the older one in place, which needs no free space. The shares travel under a further key that is never stored, because a relay could otherwise decrypt its copies with a stolen identity key.

## Costs and limits

- All masks of a round must use the same keys, so a site that has lost its key cannot submit until the next entry. It still holds shares and owns chunks. If the round cannot merge without it, the leader commits the base model at once.
- That empty round made a wiped site fetch the whole ledger before its next update, because only a model from the very last entry counted as new. A model now also counts if every entry since its merge has kept it.
- The genesis has no masking keys, so the masks of round 1 depend only on the identity keys.
- A copy-on-write file system or an SSD may keep an overwritten key in a free block.

`tests/peer/test_masking_keys.py` has `test_identity_key_does_not_reproduce_past_pair_masks`, which was an expected failure.
