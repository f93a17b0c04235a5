# Leads after format 6

Models acting as testers noticed these, and had no time to reproduce them. None has a test.

| Area | Lead |
|---|---|
| Core | With groups and outbound-only sites, a slow member can lead again. Rounds of 12 s then took up to 27 s, in one of two runs. |
| Core | The round in which a relay slows down can exclude healthy sites. |
| Core | With two members, a quick restart with `--restored` delayed the votes in two of three runs, once by 27 s. |
| Core | With slow disks, a restart of all members beside the loss of a fast one ends in `sum_unrecoverable` (simulator). A mixed secure study once took 117 s after all peers were killed, and one peer then served no model. |
| Merge | `int2` with a changing mask, and the rule for attenuated differences with several groups, are untested on real peers. |
| Disk | The reservation omits the models that `keep_best` holds for absent sites. At a start, one study may get space before the later ones are registered. |
| Consortium | A key replacement after `min_first_updates` was lowered, if `min_updates` forbids another lowering. `no_merge` then suggests the wrong setting. |
| Finished studies | A study that format 1 had finished, with all disks unconfirmed, committed nothing until `confirm-disk` (one run). An evaluator of 0.5.0 stays at the final round without an error. |
| Finished studies | A paused study's entry repeats the scores after an evaluator's removal. |
| Backups | A backup of 0.5.0 without `peer.lock` is not detected when it is copied over the site. `verify` does not read local tensors, or see a `work_directory` outside the site. |
| Trainers | `ScoreHistory` takes every round without updates for uncounted, although a round of refused updates counts. After both kinds, a plateau score may move across the end of a warm-up, equally at all sites. |
| Agent | A study that only waits for a slot shows as "stalled" on the consortium's page. After new code, the log can name the wrong reason for a stop. |
| Reports | 81% of simulated tables of 2,000 patients have a rounded array. `report` resumes every suspended fold. |

## The scripts of earlier releases' bugs

Of 145 regression scripts, 133 passed unchanged on a loaded machine. Eleven of the others pass after two adaptations, and one passed when it ran again:

- Ten restore or move a site, and had cached `api.token`, which [a restore now replaces](bug-restore-revives-site-tokens.md). Their harnesses now read the token for each request.
- `random_bit_flips_change_no_model` called a codec's `merge_chunks`, which is now a function of `batch_merger`.
- `catch_up_waits_for_pruned_model` once needed four rounds of 0.5 s instead of three, under a load of about 40. The README lists that limit.
