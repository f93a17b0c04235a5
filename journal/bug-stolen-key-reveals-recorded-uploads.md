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

## Round 1 and the statistics

[The masking keys](masking-keys.md) have since fixed every round but the first. These designs for the rest were worked out for format 6, and none was built.

| Design | Obstacle |
|---|---|
| An entry without updates before the first merge | Every secure study would first merge in round 2, so scripts and `--round` arguments of 0.5.0 would name other models. |
| Keys in decisions of round 1 | All masks of a round need the same keys, so uploads must wait for a decision that closes the list, and the round's masks and shares must then be created again. |
| Keys in the genesis, from `member.json` and from a consortium's consents | The most promising: a founder that has lost its key already gets a new one from the next entry. `init` must store a key before a study exists, and 0.5.0 must still read `member.json` and the consents. |
| A statistic names the masking keys of its opening, and each site keeps its key until it has submitted | Plain studies need the rotation too. A disk loss before a site's submission abandons the statistic. A site can no longer unmask its own earlier payloads, which [the check of renamed arrays](bug-combined-totals-reveal-a-site.md) needs, and a record of the values that the identity key opens would be the same leak. |
