# Commands in the log

## Problem

Each site stored its approvals and scores on a majority by itself, and gossip spread them. That cost O(n²) durable writes when all members approved, and needed its own rules for lost disks, changes of the members and orphaned votes.

## Decisions

| Question | Choice | Rejected, without a prototype |
|---|---|---|
| Order of one site's requests | A command needs the signer's next sequence number, so nothing is stored before the commit. | Binding a command to a round would starve a site that lags behind fast rounds. |
| Scores after the finish | Decisions continue. They also record replaced disks, and serve later kinds of commands. | A majority register would keep a second protocol. It would work without a voting majority. |
| Commands that arrive with a ready entry | The entry carries them, and its changes do not depend on them. | A decision first would delay the merge. |
| Package | `ledger/commands/` | A package above `ledger` would form a cycle, because the checkpoint includes its state. |
| Upgrade | Members import their records in commands until they intersect every majority. | Each site resending only its own would lose those of absent sites. |

## Measurement

The first version of `experiments/approval_time.py` with 200 founders and 10 joiners: real peers on one shared machine with 32 cores, without trainers, one run each.

| Seconds | 0.4.0 | Commands |
|---|---|---|
| All approve a setting; 10 joins; 10 removals | 20; 19; 19 | 2; 2; 3 |
| Until those are applied, with rounds of 20 s | 20; 19; 19 | 17; 16; 15 |
| One site proposes 10 joins; 10 removals, in sequence | 2; 1 | 4; 6 |

A single request became slower: it takes a decision, and the leader waits 1 ms per member for more commands.

### 1,000 peers

`python -m experiments.approval_time 950 50 idle`, `950 50 busy` and `1000 0 evaluations` at dd512f1f, which precedes the rules for large studies: 4 MB, `int8`, one otherwise idle machine with 32 cores, one run each. Release 0.4.0 was not run again; it had needed 171 s for a setting.

| Case | Result | Target |
|---|---|---|
| Idle: all approve a setting; 50 joins; 50 removals | 18.5; 21.7; 31.2 s | 5 s |
| Until those are applied | 19; 55; 31 s | |
| Idle: one site's first proposal; its 50 concurrent ones | 1.1 to 3.3 s; 5.4 and 10.3 s | |
| Busy: a setting | Applied after 55 s and 2 entries, but only 549 of 950 requests succeeded | 2 rounds |
| Busy: joins and removals | Unknown. The run reached its time limit after the joins' proposals, which took 58 s. | 2 rounds |
| Rounds without evaluations; with them | 27.3, 27.5, 29.9 s; 42.4, 32.8 s | 10% more |

CPU time at one of 950 peers, measured in one process on a busy machine:

| Work | ms | Seconds for 950 peers on 32 cores |
|---|---|---|
| One decision's certificate | 44 | 1.3 |
| The signatures of 949 commands | 91 | 2.7 |
| The remaining checks and the application of 949 approvals of 50 proposals | 54 | 1.6 |

So the roofline on one machine is about 4 s for a setting and 5.6 s for 50 proposals, and needs exactly one decision. The run did not count its decisions, but the code allowed several: the leader began one after at most 1 s, and `cluster approve` sent at most 700 requests at once. Since that run:

- The leader waits for a gap of 0.3 ms per member between commands, and at most 5 ms per member. A single request waits only for the gap, where the first version waited 1 ms per member.
- `cluster approve` sends all requests at once. It waits 120 s instead of 30, which is the likely cause of the 401 failures.

Both together, with the rules for large studies, in three alternating runs of `950 50 idle` on an idle machine:

| Seconds until all have approved | dd512f1f | 064f1d52 |
|---|---|---|
| A setting | 23.5, 20.4, 21.9 | 19.3, 14.7, 19.1 |
| 50 joins | 33.4, 24.4, 24.3 | 18.9, 21.7, 15.1 |
| 50 removals | 37.0; two runs reached the limit of 190 s | 23.0, 15.5, 32.1 |

All 950 requests succeeded in each. **The target of 5 s is missed on one machine.** Signatures of evaluations alone add 91 ms per peer and round. To get below 10% of a round that costs less than 0.9 s per peer, commands need attestations like those of update headers, which are not built.

## Wrong guesses

- The commit of a command seemed to put it on a majority. An entry that grows 3 members to 6 is committed by 2, and a sleep in the test hid that. A request in such an entry now waits for the next members' phase 1. A command of an earlier decision in that round was first left on the former majority until the joiners had fetched the entry, which was weaker than 0.4.0. Learners follow the decisions anyway, so the leader now counts a next member as ready only if it has the open round's last one. While only that is missing, new commands wait as they do for a sealed merge, so they cannot starve the change. This only restricts what a leader proposes, and no rule of the voters changes.
- Format 5 first kept accepting approvals outside commands, because the tests' ledgers used them. Such an approval could count after the log had withdrawn it.
- A new disk of a finished study acknowledged a score before a decision had recorded the disk. With the other members stopped, it refused reads after a reboot. The request now waits for that decision.
- A setting was accepted after a member's own removal, which makes it invalid. An outdated follower was suspected, and requests now catch up with the leader first. The test failed anyway: approvals had become faster than the members' verification of their models, so the removal was still deferred.
