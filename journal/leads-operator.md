# Untried leads in the operator's tools

Models acting as testers left these. None is confirmed, and none has a test.

## Seen once

- With sparse scores, `keep_best` retained 108 models, against the manual's 101.

## From reading the code

- A member cannot decline a deletion, so it fails `status --check` until it approves or the proposer withdraws.
- The audit of a withdrawal does not name a successor in which the withdrawn site is no member.
- `keep_every` reserves no space for round 0.
- `verify` does not read the local tensors, so it passes a backup with a truncated file of them.
- `status --check` does not read this site's own copy of a deleted study's ledger. A restart or another member's check repairs it.

They tried no frozen volume, and only imitated a power loss.
