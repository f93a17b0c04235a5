# Leads that nobody has followed

Models acting as testers named these after they had tried the fixes and the native data path. Unless a line says otherwise, it comes from reading the code, and was not reproduced.

## Commands and members

- With 1,000 peers, one round's owners on several machines finished together about a failure timeout late ([the run](approvals-at-scale.md#where-the-time-goes)).
- `propose_change` repeats a request after a superseding entry, and that repetition queues behind the site's later requests.
- A very slow joiner that the next majority needs can hold a round for its whole download.
- The approval of all proposals fails entirely if one admission would open a second privacy account.
- With the rules for large studies forced on, six simulator seeds reported `missed_wake_up`. They passed without `tick_gap_seconds`.
- A renamed key could return to 0.5.0 after its admission, and get a second privacy budget.
- In a consortium, `min_first_updates = 1` became the number of founders. That was seen once.

## Storage and restores

- The reserved disk space is no upper bound. Plain bfloat16 peaked at 5.2 model sizes against 4.87. A secure model of mostly uint8 peaked at 9 against 7.5, and at 20 with killed sites.
- Masked sums that meet a full disk stay in memory only.
- A site can be excluded as `disk_full` for one or two short rounds after its space is freed. 0.5.0 does the same.
- A client that has `api.token` through `SWARMLEDGER_TOKEN_FILE` does not read it again after a restore.
- The replacement of a token drops the file's ACL.
- A replaced key gets no deleted study's ledger.

## Trainers and shipped code

- `_is_reset` takes a countdown from 1 to 0 for a reset, and decides for each shard separately.
- A custom layer's tensor keyword arguments do not end its call in `layer_calls.py`.
- `find_repeated_record` may raise `IndexError` for a `Subset` of a MONAI data set that is longer than its `data`.
- A full load turns `swarmledger_script_rate` into a list, which a later distributed save nests differently.
- Shipped code of a standalone study can see `local-tensor-history/`.
- `matrix_differences.py` ignores shrunk steps after a revert.

## Not tried

- Docker, Apptainer, GPUs and a Slurm user other than root inside the trainers' user namespace.
- Secure models above 1 GiB with faults, and a reference comparison of the native path above 105 MB.
- Slow links, privacy reservations and power loss with more than 128 real peers.
- A deleted study with a vote witness, or one that started from a checkpoint.
