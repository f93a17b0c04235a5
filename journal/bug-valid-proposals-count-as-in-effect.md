# Two valid proposals count as being in effect

**Found by** a model acting as tester of the core, by reading.

- A peer that lacked the rounds after a revert's target acknowledged its approval, but dropped the proposal as a leftover of format 3. The old entries now decide that for a revert, and not the newest model.
- `training.shuffle=true` was answered with `applied` or refused if the value was 1, because Python compares them as equal. From format 4 on, their encodings are compared.

**Tests.** The last two of `tests/protocol/test_proposal_rules.py`.

**Cost.** The comparison of settings differs between ledger formats 3 and 4.
