# A whole study in the history checker, and checks that had become weaker

A model that had written none of the fixes of 0.4.0 added `--lifecycle` and `--scores` to the [history checker](../checker/README.md#a-whole-study), and reviewed the checks that those fixes had changed. No run found a bug in the product.

## Runs

Each ran once, on a machine of 32 cores with a load average of 40 to 280.

| Product | Options of `python -m checker run` | Result |
|---|---|---|
| 504f6c4 | `--lifecycle --scores --peers 40 --interval 5 --parameters 20000 --study max_group_size=32` | Passed: 184 rounds, 40 wiped disks, 40 replaced keys, 78 restores, 10 changes of `retention`, 15,212 scores read back, and 63 retained rounds on a majority at the end |
| 56fb668 | `--lifecycle --scores --peers 5 --parameters 5000 --study max_group_size=3` | Passed in 175 rounds |
| 68fd13f | `--lifecycle --peers 3 --interval 0.5` | Failed: the restored founder committed round 3 and later ones again (225 times `fork`) |
| 56fb668 with `copy_counted_as_reboot` | The same | Failed (67 times `fork`) |
| 68fd13f | `--scores --peers 5 --interval 0.5 --seconds 30 --parameters 5000 --faults membership --study max_group_size=3` | Failed: `pruned`, `final_copies`, `unsent_evaluation` and `best_model` |
| 56fb668 without the wait of 100 merges | The same | Failed: `pruned` and `final_copies` |

An earlier run with 40 peers ended at the second replacement of keys, because the checker had given the new sites only seeds that it then destroyed. It had no other violation. In the run that passed, the load paused the checker 69 times, and the time limits do not apply to those periods. It thus says little about promise 5.

`--scores` sends no `base_model_metrics`, always states a sample count, and replaces no disk after the finish. The simulator's and the ledger's tests cover those.

## The model check

A vote for a change of `retention` needs no model. `retention` and `retention_replace` now have that vote, and each of its two conditions gives a counterexample when it is removed. With disk faults, two ballots in round 2 exceeded 4 GB after 26 million states, so `retention` has one.

Of the configurations of 68fd13f, only `clones_2` had lost executions: a skipped vote in an all-member ballot was searched with two ballots instead of three. `clones_unsplit_2` restores them, and is safe in 46,757,361 states. It is outside CI because of its memory. `SKIP_ONLY_LOST_MODEL` is gone because any vote may now be skipped, which adds executions.

## Other checks

| Check | Outcome |
|---|---|
| The simulator asked the product which entries need no stored model | It decides from the entry and its own ledger. Promise 2 allows two different majorities, and both are counted. |
| Its vote check skipped a write that only raises the sequence | That was sound. It now also fails if a vote leaves the sequence unchanged, or if a sequence or a promise decreases. |
| Its retention check skipped a model that stays retained | Removed. Retention drops all rounds of a model at once, so it skipped nothing. |
| Random schedules wait 2 and 5 merges for scores | They stay, because they would otherwise prune nothing. `test_score_timeouts.py` runs the product's constants, and fails if either is one less. |
| The simulated `renew_identity` did nothing | It renews, and a crash can follow it. `test_restored_database.py` forks without that. |
| `request` needed one approver after `cluster approve --all` | It also needs a majority whose approvals no later request has overridden. |
| The polls of `test_latest_round` had their bound twice | The sum has the former bound again: 124 of 128 requests. The 12 requests stay concurrent, because a later one may no longer reuse a poll. |
| Scripted trainers ask for the latest round once | Unchanged. 68fd13f required only a round from the peer's start, which the first answer and a growing ledger imply. Random schedules check every answer against the round at its request. |
| The destroyed-model case (3, 1) asserts a stall | [Safety needs it](bug-lost-voted-model-stalls-the-round.md). The former assertion is back as an expected failure. |
