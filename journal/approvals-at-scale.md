# Approvals at scale

## Problem

With five joins and five removals in each round, 1,000 peers of 0.5.0 committed three to four times as slowly as without, and excluded updates. Each site approves each proposal with a request of its own, so ten proposals take at least ten decisions, and every peer verifies and stores each of them.

Two questions needed separate machines. Do 1,000 peers with a round trip of 50 ms commit as fast with churn as without? And is workload A bound by its links, now that each batch is [one native call](native-merge-and-gather.md)? [Workload A](workload-a.md) has the second answer.

## Method

`close_round --peers 1000 --compression int8 --interval 40 --sample-counts equal --stragglers 0.1 --seed 5 --rounds 4 --churn 5`, with 20 MB and debug logs, on 20 virtual machines with 8 cores and no AVX-512. Traffic went through tunnels that use those cores. The hosts withheld 2 to 6% of the CPU time on average, and up to 53% of one machine's during a phase. The runs are in the order of the table.

| Run | Commits, s | Approvals, s | Changes applied, of 30 | Lowest inclusion | Checks |
|---|---|---|--:|--:|---|
| New | 6.2, 7.2, 4.3, 7.4 | 16, 12, 20, 21 | 30 | 100% | Pass |
| New, no churn | 4.0, 3.8, 4.0, 3.2 | | | 100% | Pass |
| 0b10ace2 | 8.3, 8.6, 15.1, 12.7 | 16, 16, 61, 78 | 21 | 98.7% | Fail |
| New, `--batch-approvals` | 3.9, 5.3, 5.0, 3.2 | 5.0, 3.4, 7.0, 4.5 | 30 | 100% | Pass |
| New | 3.9, 5.0, 3.7, 4.8 | 11, 11, 20, 17 | 30 | 100% | Pass |
| 0b10ace2 | 6.4, 13.9, 31.9, 12.4 | 14, 15, 113, 62 | 19 | 94.7% | Fail |
| New | 13.3, 5.1, 10.9, 8.6 | 14, 10, 19, 39 | 28 | 99.8% | Pass |
| 0b10ace2 | 9.2, 7.3, 17.4, 15.8 | 16, 16, 55, 70 | 23 | 95.4% | Pass |

"New" is 24250456, with a few later commits. The first two rounds have five proposals, and the others ten. **The median commit fell from 12.5 to 5.6 s, which is 1.44 times that without churn. The targets were 3 s and 1.25 times.**

### 500 peers on one machine

`close_round --peers 500 --parameters 1000000 --compression int8 --interval 20 --sample-counts equal --stragglers 0.1 --churn 5 --rounds 5 --seed 7`, on 32 cores. Each row is one run. **With single approvals, the benchmark still fails its check that a change applies within two rounds.**

| Machine | Approvals | Commits, s | Approvals, s | Changes applied, of 40 | Lowest inclusion | Checks |
|---|---|---|---|--:|--:|---|
| Idle Zen 5, c2f46635 | One by one | 2.9, 1.8, 2.7, 2.2, 2.3 | 56 to 64 | 15 | 100% | Fail |
| The same | Batched | 3.1, 1.6, 2.4, 3.1, 2.2 | 13 to 17 | 40 | 99.8% | Pass |
| An older EPYC, 3706bae0; its host withheld 13% | Batched | 3.0, 7.7, 2.8, 4.0, 3.2 | 28 to 48 | 10 | 37% | Fail |
| The same; 9% | No churn, three rounds | 4.9, 4.4, 3.1 | | | 57%, in the first round | Pass |

A run with single approvals on that machine, of which the host withheld 27%, applied no change in three rounds and reached its time limit. So did two earlier runs on such machines, before the last three changes below. Earlier runs of 0b10ace2, on another machine, needed 100 to 114 s for the approvals.

## Where the time goes

Seconds after the seal at which half, 90% and all peers had finished a phase, in round 3 of the first run of 0b10ace2, and of the second new run with single approvals. The shares are those of all cores in the new run, since the previous row's median. The disk had at most 1%.

| Phase | 0b10ace2 | New | Computing | Kernel, with sending | Idle |
|---|---|---|--:|--:|--:|
| Submitted | -3.9, -2.9, 4.9 | -3.2, -2.4, -1.4 | 45% | 18% | 35% |
| Reduced | -0.8, 1.2, 6.7 | -1.7, -1.3, 1.6 | 62% | 24% | 9% |
| Gathered | 7.1, 7.2, 56 | 1.9, 2.0, 27 | 58% | 28% | 11% |
| Proposed, by the leader | 7.6 | 2.3 | 29% | 10% | 60% |
| Decided, by the leader | 12.2 | 3.1 | 49% | 29% | 20% |
| Committed | 14.4, 15.8, 107 | 3.8, 4.0, 26 | 49% | 41% | 8% |

The last peers to gather and commit are probably the joiners, which replay the round later. In 0b10ace2, decisions ran among the submissions, and the entry of 2 MB was encoded five times.

**The limit.** A round without churn costs a peer 1.0 to 1.2 CPU seconds, which is 6 to 7.5 s of a machine. The submissions start 2 to 4 s before the deadline, and the cores are about 85% busy from their median until the commit. So that commit is bound by the cores, and only less work per peer would shorten it.

**Why the last ones were last.** Every peer waits for the last owner. In the round of 10.9 s, the last three were on one machine, from which its host withheld up to 42%. In the round of 13.3 s, owners on several machines finished together after 11 s, while the cores idled. That is about one failure timeout, and **its cause is unknown**: the kept logs have only the phases.

## Changes

One process with 1,000 members and ten proposals, on a loaded Zen 5:

| CPU time of one peer, ms | Before | After | Change |
|---|--:|--:|---|
| Validating a decision of 999 approvals | 121 | 77 to 91 | Commands with the same changes share the search for contradictions. |
| The same | 77 to 91 | 30 to 39 | Key tables |
| Its certificate | 34 | 9 | Key tables |
| Encoding it | 14 | 3 | An approval names an open proposal by its number. The entry shrinks from 1.9 to 1.15 MB. |
| Each further encoding of all ten | 57 | 1.5 | A decision keeps its encoding. |

With real peers on eight cores, one run each:

| Change | Effect |
|---|---|
| **The round comes first.** Commands wait from a margin and a heartbeat before the deadline until the entry, for at most 1.5 failure timeouts. | With the rows above except the key tables, and 130 peers: the round with ten proposals committed after 1.6 s instead of 5.6, with an inclusion of 100% instead of 88%. |
| The leader sends a commit with the next prepare, and a voter stores both in one write. | From 2.9 to 2.1 writes per decision, with 260 peers |
| A follower takes no step for another follower's promise or vote. The leader delays its announcement of a completed phase 1 by a tick. | With the previous row, from 18 to 10 steps and from 3.0 to 2.2 directives per decision |
| A decision is due once all signers of the last one have sent their next command. | With the previous two rows, 97 decisions instead of 83 in three rounds. Not timed alone. |

The reconciler of a consortium already signed one command for all of its proposals. It still names them whole, because all sites sign before any of the proposals is open.

### Key tables

Signatures were 95 of a decision's 170 ms. libsodium takes 61 µs each, because it doubles a point 253 times for every signature, although the same 1,000 keys sign every record.

| Option | Verdict |
|---|---|
| OpenSSL, through `cryptography` | 106 µs |
| A library with batch verification | We know of no maintained Python package. A random linear combination would also accept some signatures that libsodium refuses, so two releases could disagree. |
| Attestations for commands, or a sample of the certificate | A voter would check less. |
| **A table of 8 kB for each key** | Chosen: 13 µs in C, and about 18 with the Python around it. It evaluates libsodium's equation for each signature, and libsodium decides whenever it does not match. |

The cost is 280 lines of C that no library maintains, and 8 MB at each of 1,000 peers. They handle no secret, and serve only records with at least 32 signatures. A model acting as tester compared 313,000 signatures with libsodium, under ASan and UBSan, and found no difference.

## Wrong guesses

- **Signatures and encodings are the whole cost.** With 64 commands in a decision, they were a third. The rest is steps, messages, threads and writes, in a flat profile.
- **The leader should rest for three times a decision's duration.** That was the plan, and was not built. It would quadruple the time of approvals, and the wait at the deadline already protects the commit.
- **A voter would usually have the next prepare when it stores a decision.** It had it for 15% of the decisions, because the leader must store its own promise first. Delaying the commit fixed that.
- **The small changes were safe.** A tester found three bugs in them: [a retry that undid a correction](bug-retried-approval-undoes-correction.md), [a failed promise that blocked the decision](bug-failed-promise-blocks-decision.md), and [stale reads](bug-read-misses-overtaken-decision.md).

## What stands in the way

| Target | Obstacle |
|---|---|
| Commit of 3 s, and 6 at worst | The round itself takes 3.2 to 4.0 s on these machines. Churn adds about 0.3 s for the next majority's reports and 0.3 s for the larger entry. The worst rounds waited for single owners. |
| Ten approvals one by one in 5 s | A decision takes 1.5 to 1.9 s, during which the cores idle half of the time. The leader spends about 0.11 s on a decision of 260 members, in a flat profile, or 0.4 s for 1,000 on Zen 5. It is in series with the followers' 0.4 s of a machine, and with about six hops of 25 ms. Ten decisions of 0.5 s would need a native loop at the leader, and one phase 1 for several instances. |
| 500 peers on one machine: 10 s, and the check | The benchmark has 64 requests in flight, so ten proposals take 10 + 79 decisions in sequence, and a majority takes 10 + 40. A decision takes 0.65 to 1 s, and a round has room for 17. Their signatures alone, at 18 µs each, take 7 s on 32 cores, and their two writes about as long again. The check needs decisions of about 0.35 s. |

For that last row, two designs were only estimated. Sending a decision to a bare majority would save about a third, and leaves the other members behind. Acknowledging a command once a majority has stored it, before a decision orders it, would remove most decisions. It needs a recovery of those commands at each new leader, which 0.5.0 lacks, and [the design before the log](commands-in-the-log.md) had many bugs of that kind.
