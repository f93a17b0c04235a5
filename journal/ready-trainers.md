# Waiting for trainers

A site without a trainer counted as lost after two missed merges. With `close_early`, the other sites then finished a short study at full speed, without a warning.

Blocking round 1 by default would stall every study in which a founder does not train. So a founder whose trainer has never started is awaited until each deadline, and `min_ready_trainers` is the explicit barrier. The price is a full interval per round until such a founder runs `end-training`.

The leader enforces the barrier from heartbeats. It affects only when a round closes, so it is no rule of the ledger.
