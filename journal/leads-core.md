# Untried leads in the core

A model acting as tester recorded these on release 0.5.0. None is reproduced.

## From the code

- `MismatchHandler._reject_model` calls `abandon_list`, and `Planner.update_plan` then calls `propose_merged_model(None)`, which erases the base model. The phase `ABANDONED` returns early from then on, so a secure round with four impossible merges may never commit.
- `replication.latest` is None after a restart, so `_apply_weight_factor` gives that site the factor 1 in a reweighted round, beside 2 to 68.
- A slow learner's download counts as the round's progress, and so postpones `StallMonitor` and the overdue timer.

## Seen once

- A fast site whose probe overlapped with slow neighbors measured 0.2 Mbit/s, and held round 1 for over 40 s. An earlier run stalled for 120 s, without logs. Both may be the [refused probe](bug-refused-probe-throttles-a-link.md).
- The pacer held a site with 20 Mbit/s up and 1 Mbit/s down to about its download rate, so an upload of about 3 s took 32 s.
- After one member's link slowed down, the healthy sites got `seconds_left` = 0 for up to two rounds.
- After every founder's key had been replaced or removed, a joiner without seeds warned `not_approved`, although a majority had approved it.
- With groups and five of seven ports blocked, rounds of 2 s mostly closed without two online sites.
- A needed member that restarted and then led moved the deadline a second time.

## Not tested under load

Privacy, tokens, reports, sweeps, successors, consortia, sleeping studies, and a monotonic clock that stops.
