# Ledger format 4

## Problem

Several fixes change what entries mean: which proposals are still pending, which models `keep_best` retains, what a header declares, and the merge of unchanged and non-negative values. Members have already deleted what the old rules dropped, so old entries cannot replay by new rules. One format for all of them needs one upgrade.

## Rules for every part

1. Records only gain trailing fields with defaults, so no stored hash or signature changes. New state is empty until an entry of format 4, so old checkpoint hashes stay valid.
2. An entry replays by the rules of its own version. A decision has no version, so a masked list's scale names its own.
3. The upgrade prunes nothing, and loses no score and no pending approval that is still meaningful.
4. A local snapshot of another layout is rebuilt from the entries. Local state that is absent means unknown, never safe.

## Check

Before any rule changed, release 0.3.0 ran the study in `tests/storage/format-3-study`. It has a revert, an added, a replaced and a removed member, three encodings, secure rounds, an unrecorded score, a redundant approved proposal and a proposal with one approval. `tests/storage/test_stored_studies.py` verifies it, and continues it on the current code.
