# Untried leads in the operator's tools

A model acting as tester of 0.5.0 left these. None is confirmed, and none has a test.

## Seen once

- With sparse scores, `keep_best` retained 108 models, against the manual's 101.

## From reading the code

- A member cannot decline a deletion, so it fails `status --check` until it approves or the proposer withdraws.
- The audit of a withdrawal does not name a successor in which the withdrawn site is no member.
- The temporary directory of a killed `export --max-shard-gb` inside `studies/` stops every start, because `host_studies` calls `unlink`.
- `keep_every` reserves no space for round 0.

That tester tried no upgrade, evaluator's backup, frozen volume or power loss.
