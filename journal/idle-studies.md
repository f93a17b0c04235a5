# Idle studies

## Problem

A site should hold 100 studies, each of which may cost 1 ms of CPU per second while it waits. One cost 3.8 ms with only 3 sites. Most of that was the tick that sends a heartbeat to every member once per second, and the cost grows with the members (`idle-peers.md`).

## Options

| Option | Verdict |
|---|---|
| Take liveness from the consortium's own link, and send no heartbeats | Not built. That link says nothing about a study's own connection, which a firewall may have cut. |
| Suspend a study without a trainer, like a finished one | Not built. It would have no quorum, and a study in the middle of a 10-minute round would gain nothing. |
| Multiply the failure timeout while idle | Not built. About 100 timers derive from it, and those that start during the change would be eight times too long. |
| Agree on a sleep, and keep the timeouts | Chosen (`replica/idleness.py`) |

An idle peer tolerates the silence of other idle peers, and sleeps only if all are idle. So no peer is silent toward one that does not expect it. The receiver moves an idle sender's last heartbeat forward in time, by at most one sleep. The detector's other rules are unchanged. A sleep is 8 heartbeat intervals, because a gap of 15 counts as a pause of the process.

The cost is a later detection. In the simulator, a member that is cut off during a sleep is offline within 14 s instead of 3. A killed process still closes its connections, and takes under 3 s. A round's end wakes the peers two sleeps before the deadline, or with the first update.

## Each change

CPU per idle study in ms per second, for 20 studies of 100 kB on three cores of a machine at a load of 30 to 45. One run each, so only large differences count.

| Change | Sites | Result |
|---|---|---|
| Before (another run, with 100 studies) | 3 | 3.8 |
| The sleep | 6 | 1.6 to 1.9 |
| The reconciler and the runner stop polling during a sleep | 4 | 1.2 to 1.6 |
| The disk's jobs start once a minute during a sleep, and the full collection waits for other work. Measured together. | 4 | 0.6 to 0.9 |

`benchmarks.many_studies idle` then gave these figures per study, in one run each. A finished study took no measurable time, but the process did not shrink.

| Sites | Studies | Idle: ms per second | Idle: MB | Finished: MB |
|---|---|---|---|---|
| 3 | 100 | 0.41 | 0.8 | 1.1 |
| 16 | 10 | 0.66 | 1.7 | 2.2 |

I expected the sleep to divide the cost by eight. But worker threads then took a third of the time, for the check of the free space and the scrub of a tiny model. The full garbage collection had a fifth of the samples, because it visits every study's objects.

A quarter of what remains is the thread per study that looks for a deleted data directory every 2 s. It stays, because a longer interval would let a peer write to deleted files for longer.
