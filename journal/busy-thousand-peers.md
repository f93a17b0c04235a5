# 1,000 busy peers: requests that time out, and where a round's time goes

## Problem

With 950 busy members, 401 approvals [had failed](commands-in-the-log.md#1000-peers), and joins and removals had never been timed. The round's [targets](thousand-peers.md) were missed by a factor of 2. **Requests no longer fail, but every speed target is still missed.**

Runs with 950 or 1,000 peers had an otherwise idle virtual machine with 32 cores, 4 MB, `int8` and debug logs. Profiles are from 150 to 200 peers on five cores of a busy machine, and single functions were timed in one process with 950 or 1,000 members.

## Where a round's time goes

`python -m experiments.machine_time --peers 1000 --parameters 1000000 --rounds 4 --compression int8` at 762fa42d. This is the last round, in seconds after the first completed submission. The cores' shares cover the time since the previous row's median.

| Phase | 50% | 90% | Last | Computing | Kernel, with sending | Disk | Idle |
|---|---|---|---|---|---|---|---|
| Submitted | 1.7 | 2.5 | 3.5 | 87% | 12% | 0% | 0% |
| Uploaded | 2.2 | 2.6 | 3.5 | 87% | 13% | 0% | 0% |
| Reduced | 3.7 | 3.9 | 4.3 | 85% | 7% | 0% | 7% |
| Sealed, by the leader | 3.8 | | | 91% | 8% | 0% | 1% |
| Gathered | 5.9 | 6.3 | 9.5 | 83% | 15% | 0% | 1% |
| Stored | 6.0 | 6.5 | 11.2 | 79% | 14% | 2% | 5% |
| Proposed, by the leader | 6.2 | | | 80% | 14% | 2% | 4% |
| Voted | 7.9 | 8.8 | 11.7 | 89% | 9% | 0% | 2% |
| Decided, by the leader | 8.1 | | | 76% | 10% | 1% | 13% |
| Committed | 10.8 | 11.7 | 12.2 | 92% | 6% | 0% | 1% |

The cores are busy for about 97% of the round, so only less work per peer shortens it: 32 ms per peer are one second. The commit does not wait for the tails after the seal, because a majority suffices. Why those peers were last was not measured. In one of five such runs, the cores waited for the disk during a fifth of the submissions.

### The limit

| Work of one peer | ms per round | Could it shrink? |
|---|---|---|
| Submit, sum, decode and hash, with their checks | 85 | The bytes need [about 15](thousand-peers.md#roofline). The rest is per chunk and in the checks, and the chunk size is a part of the format. |
| The certificate's 501 signatures | 24 to 33 | Only by weakening what a peer checks |
| Validating, appending and describing the entry | 17 | Little |
| Steps and ticks | 89 before, and 59 after in another profile | They are proportional to the round's duration. |
| The event loop, messages and HTTP | About 100 | Fewer heartbeats would slow the failure detection. |

A signature takes 61 µs on one core of that machine, and 70 to 103 µs when all 32 verify. With that factor of 1.3, the first three rows alone cost 0.17 of the target's 0.2 CPU seconds, or 5.3 s for the machine until the last adoption. The measured 13 s are 2.5 times that. **What stands in the way is a flat profile:** apart from the signatures, no single function that can be removed has more than 5%. The target needs larger chunks, and a native step and message loop.

The leader sends 4.7 model sizes, because each of its 62 links carries the sealed list and the certificate, about 240 kB of hashes and signatures. A relay for its own group would halve that. It was not built, because a later directive on the direct link would overtake the list.

## Requests of busy members

`python -m experiments.approval_time 950 50 busy`, one run per commit. All 950 approvals succeeded in each cell, because `cluster approve` already waited 120 s.

| Change | Until all have approved: 87475b42; 762fa42d | Until it is applied | Entries since the first request | Entries since a majority's approvals were committed |
|---|---|---|---|---|
| A setting | 40; 37 s | 49; 44 s | 2; 2 | 1; 1 |
| 50 joins | 57; 51 s | 96; 92 s | 3; 3 | 2; 2 |
| 50 removals | 39; 55 s | 78; 86 s | 2; 2 | 1; 1 |

An approval usually misses the entry in flight, and each instance takes 10 to 20 s at this load. A joiner then has to verify every entry with a thirtieth of a core, which is the likely cause of its further round. Two timeouts were too short for that:

| Timeout | Change | Rejected |
|---|---|---|
| The other commands, and each attempt of `submit_evaluation`, gave up after 30 s, before the peer did. | They wait 300 s. The cost is that a command waits as long for a frozen peer. | A retry cancels the request and repeats its work. |
| The peer counted three failure timeouts, 38 s plus its lag, from the request. | The first two commits without the command restart that timeout. | Restarting it at every commit would never answer a site that the leader cannot hear. |

The 101 proposals of the second run were not repeated, and none failed.

### Idle members

All approve in 17.7, 15.7 and 18.9 s, against a target of 5. The changes are applied after 18, 48 and 29 s. Each peer needs 70 ms for 950 commands, 104 ms if each approves 50 proposals, and 30 ms for each certificate. With the factor above, one decision therefore takes 3.9 to 5.2 s before any message or write. The removals' last approval arrived after 7 s, and their single decision took 7 s more. The other two cases needed several batches, because the requests of `cluster approve` arrived over several seconds.

## Changes for the processor time

| Change | Gain by itself |
|---|---|
| `score_dropped` compares fewer models above 128 members. | With 1,000 sites and two metrics: from 304 to 360 ms per peer in rounds 98 to 100, to 21 to 59 ms. That ran on the event loop, after every commit. |
| An overloaded follower of a large study ticks every three lags, and at least once per heartbeat. | About 0.05 CPU seconds, see below. The ranges overlap. |
| A batch of removals checks the missing models once per step. | From 104 to 8 ms per peer for 50 removals, in a busy and an idle profile |
| An evaluation waits one failure timeout for the entry if its site has submitted. | No decision instead of two per round with 200 peers. **No gain was shown with 1,000.** |

`close_round` sends no scores, and a short run has few models to compare. So no benchmark had shown the first cost, although the callbacks put scores into every update. The price is that a large study may lose the warning earlier, if its sample lacks the good models.

Rounds 2 to 4 of two pairs of runs. The first pair differs only in the ticks, and the host withheld 665 and 346 CPU seconds from it. The second also has ten other commits.

| | Before the ticks | After |
|---|---|---|
| Commit, seconds | 11.7, 10.1, 11.8; 10.4, 10.1, 8.5 | 10.9, 11.6, 8.7; 9.7, 8.1, 8.8 |
| Last adoption | 16.0, 14.4, 16.9; 15.9, 14.3, 12.4 | 15.1, 13.4, 12.6; 13.9, 11.9, 13.0 |
| Median CPU seconds per peer | 0.46, 0.43, 0.49; 0.49, 0.43, 0.38 | 0.44, 0.40, 0.38; 0.41, 0.37, 0.39 |

## An evaluation of every site in every round

`python -m experiments.approval_time 1000 0 evaluations` at 762fa42d, one run. The entries carried all evaluations, without a decision.

| | Without | With | Added; target: 10% |
|---|---|---|---|
| Seconds per round | 22.4, 20.2, 16.9 | 26.5, 28.4 | 38% |
| The machine's CPU seconds, with the trainers | 493, 560, 478 | 797, 807 | 57% |

Validating and appending 950 evaluations takes 85 ms per peer, or 110 CPU seconds on the saturated machine. That alone is 22%. The other 180 CPU seconds were not separated: they include the requests, their resending, the larger entry and the longer round. With 200 peers, the evaluations added 8% to a peer's CPU time. A score in an update's `base_model_metrics` needs no further signature.

Attestations for commands were not built. Unlike a sealed list, the commands are not known before the proposal, so the voters would wait a round trip for the attesters. On separate machines that costs about as much as the 60 ms that it saves.

## Wrong guesses

- **A sampler outside the process shows the CPU time.** On a crowded machine, `py-spy --nonblocking` mostly finds threads that were preempted in a system call: it gave 16% to a write that takes 1%. `faulthandler` on `SIGPROF` crashed two peers. A Python handler that weighs its samples by `thread_time` worked.
- **Decisions are most of the evaluations' cost.** Without them the rounds took 38% longer, and with them an earlier run took 33% longer.
