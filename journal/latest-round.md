# The first answer about the latest round

## Problem

A restarted peer must not call a round the latest that was superseded before its start. It used heartbeats as evidence: its own from a majority, or those of a *reporter*, a neighbor that hears a majority. But a partition holds heartbeats back, and they look new when they arrive.

`tests/simulator/test_latest_round.py` reproduces it with five members in two groups. One member's links deliver 13 s late, and a restarted peer reaches only that member. The restarted peer answered round 2, although round 3 was committed before its start.

## Options

| Option | Result |
|---|---|
| The reporter sends the age of its heartbeats | Built first. The age counts from their arrival, so it misses the time in the partition. |
| Ignore a reporter for one failure timeout, and later for two | Built next. Seed 201233 defeated the first value. It was limited to one group, where a member soon hears the majority itself. It also trusted heartbeats that came through a relay, which can be as old. |
| Every peer calls a majority itself | Not built. 1,000 restarted peers would make 500,000 relayed calls. |
| Members echo a counter of the leader in their heartbeats | Not built. It needs a leader even in one group, and every heartbeat pays for it. |
| A poll by calls, which a peer without a direct quorum delegates | Chosen (`peer/control/latest_round.py`) |

A reply is newer than its request, so the poll needs no clock. Suppose that a quorum of round r+1 replies that it has accepted nothing in r+1. Then r+1 was not committed when the poll began. A reporter answers from a poll that began after the request arrived, and all waiting requests share that poll.

Replies are judged against the poller's current round, not the one at the start. So a commit during the poll, even one that changes the members, needs no second poll.

## Cost

Nothing is sent until a client asks for the latest round, and one success lasts for the process's life. A peer polls at most once per heartbeat interval, so a leader of 1,000 members makes at most 400 calls per second, which is its heartbeat rate.

The first version asked every reporter, and the second two of them. Now a peer asks one, the leader if it can. In a test, 12 of 32 members in 8 groups restart together, and the study makes at most 128 calls for reports. With 36 members in 16 groups it made 439 with two reporters and 311 with one: there, a member's neighbors are nearly a majority, so many members poll by themselves.

Just after a commit, the former leader is the only reporter that many peers know, and it follows nobody yet. They asked it, so two peers polled: 124 calls for 12 requests. A reporter without a leader now stands for the `next_leader` of the ledger, which makes 62.
