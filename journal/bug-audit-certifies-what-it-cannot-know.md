# `audit` and `log` misreported a damaged, forked or repeating ledger

**Found by** models acting as testers of the operator's tools and of earlier leads.

| Symptom | Cause | Fix |
|---|---|---|
| With a corrupt entry, a bundle said that a reverted model was not reverted, and had no scores. | The intact prefix passed for the whole ledger. | The summary has `unknown_after_round` and no `reverted_by`, and both `audit` and `verify` say so. |
| Two sites that knew of a fork certified different models for one round. | Only `verify` read the fork. | `audit` uses only the entries before it. The other commands print a notice. |
| One corrupt entry before the snapshot made `log` print nothing. | Only the entries after the snapshot were checked before the output began. | `log` and `audit` first scan the checksums of the entries that they need. |
| The final model was called reverted. | A deterministic trainer had reproduced an undone model, and the first round with its hash was audited. | The first round that is not reverted is. |
| The bundle and the CSV stated up to 12 times a site's sample count. | They showed the weight of a reweighted round. | They show the reported count. Bundles of earlier formats verify as before. |
| `--study-id ""` accepted any bundle. | An empty string counted as no option. | It is compared. |

`unknown_after_round` cannot be verified, because no signature proves that later entries are missing. It only withdraws a statement.

**Cost.** `log` and `audit` read the entries once more, without decoding them.

**Tests.** `tests/cli/test_incomplete_ledgers.py`.
