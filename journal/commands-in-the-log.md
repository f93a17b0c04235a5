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

`python -m experiments.approval_time 200 10`: real peers on one shared machine with 32 cores, without trainers, one run each.

| Seconds | 0.4.0 | Commands |
|---|---|---|
| All approve a setting; 10 joins; 10 removals | 20; 19; 19 | 2; 2; 3 |
| Until those are applied, with rounds of 20 s | 20; 19; 19 | 17; 16; 15 |
| One site proposes 10 joins; 10 removals, in sequence | 2; 1 | 4; 6 |

A single request became slower: it takes a decision, and the leader waits 1 ms per member for more commands. Not measured: 1,000 peers, saturating rounds, and an evaluation by every site in every round.

## Wrong guesses

- A new disk of a finished study acknowledged a score before a decision had recorded the disk. With the other members stopped, it refused reads after a reboot. The request now waits for that decision.
- A setting was accepted after a member's own removal, which makes it invalid. An outdated follower was suspected, and requests now catch up with the leader first. The test failed anyway: approvals had become faster than the members' verification of their models, so the removal was still deferred.
