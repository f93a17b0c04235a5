# A stolen identity key reveals recorded uploads (open)

- **Found by** a model that read the code for the list of known bugs.
- **Symptom:** a member that has recorded a site's masked chunks and released self seed, and later obtains that site's `identity.key`, can unmask those chunks. The documentation promises no forward secrecy.
- **Cause:** pair seeds and share keys are derived from the identity keys and the ledger.
- **Test:** `test_identity_key_does_not_reproduce_past_pair_masks`, an expected failure.

## No fix is possible while the key alone restores a site

A site that has lost `data/` rejoins from its `identity.key`, and the others upload without waiting for it. Suppose that site A uploads while B is offline, and that B, restored from its key, then uploads in the same round. Their pair mask cancels only if B can compute it from its key and from what the other members hold or have relayed. A thief with that key and those records computes the same mask, at any later time.

## Designs that give up that property

None has a prototype.

| Design | Obstacle |
|---|---|
| Ephemeral share keys only | The released self seed and the derived pair seeds still unmask a listed upload. |
| Ephemeral keys for each round | The group must agree on them before any upload, which takes one more decision in every round. A site that returns later cannot take part in that round. |
| Masking keys in the ledger, rotated and deleted every few rounds | A site that has lost its disk cannot upload until an entry has its new key, and the secret must be kept out of backups. It needs new ledger records and a new recovery path. |

The transport has forward secrecy, and peers delete masked chunks at the commit, so the thief needs a member that has recorded them.
