# Trainers that are gone, and rounds that merge nothing

## The problem

`close_early` waited for every online peer, although the update comes from the peer's trainer. After one of four trainers
had ended, each round lasted the whole interval. A site that only evaluated did the same from the first round, and made
`status --check` fail everywhere. A trainer that trains long looks the same from outside, and must be waited for.

## How the peer knows

| Option | Result |
|---|---|
| A setting in `peer.toml` | Not built. It covers an evaluating site, but neither early stopping nor a crash. |
| A heartbeat from the client | Not built. It needs a thread, and a step that holds the interpreter's lock would look like a crash. |
| The trainer's process ID | Not built. It fails between containers and machines. |
| Only the ledger: stop waiting after two missed merges | Kept for trainers without a lease. It costs two intervals, and cannot tell an intended end from a crash. |
| A request that stays open, and a stored declaration | Chosen. The kernel closes the connection when the process dies, and TCP keepalive when its machine does. |

Measured once each, with four peers on one machine:

| Case | Mechanism | Rounds afterwards |
|---|---|---|
| One trainer calls `on_train_end`, interval 10 s | The declaration | 0.05 to 0.07 s |
| One site only evaluates, interval 4 s | The ledger, and its scores | Two rounds of 3.9 s after the last update, then 0.0 s |

- A script that runs one process per round with `next(client.iter_tasks())` would have looked like a crash after each
  round, and the next round would have closed without it. A generator that is closed at its first task therefore
  releases its lease, and `poll_task` takes none.
- A `break` and an exception both reach the generator as `GeneratorExit`, so neither declares an end: that would hide a
  crash. They count as a loss.
- A score from a site that has never trained counts as a declaration only after two missed merges, because a trainer
  may score the initial model before its first update.
- A round that lacks contributors still waits for absent trainers. Otherwise it would commit its base model again and
  again, and use up `max_rounds`.
- The other sites report a lost trainer for 20 rounds. Its own site, which alone can act, reports it until the trainer
  starts or the end is declared.

## Forked children

A forked child inherited the lease's socket, so a DataLoader's worker that outlived its trainer kept the rounds waiting.
Close-on-exec does not cover a fork. A handler of `os.register_at_fork` now closes the child's copy of the lease and of
the shared-memory channel. Calling `shutdown` in the parent was rejected, because a killed trainer runs no code.

## A hung upload

With two members, a trainer that hung in its upload held the commit for 59.7 s, until the peer's read timeout. The cause
was not in the planner, which sealed one update on time. The stalled site postponed its gather while its own submission
was running, and the commit needed its vote. The gather now waits only for a submission that is in the merge's list, and
the round commits after 2.7 s, with an interval of 2 s.

## Why nothing is merged

Each peer used to count the updates among its own neighbors, which is wrong with several groups, and advised a lower
`min_updates` whether or not that had an effect. Now the leader puts a report into its directive, and a committed round
without a merge yields the same report from its entry. A setting is suggested only if the contribution rule, run with
that value on the round's updates, accepts them. The tests apply each suggested command and wait for a merge.
