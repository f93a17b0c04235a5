# The pace rose without bound behind a proxy and with late timers

**Found by** a model acting as tester of the data path's fixes, as a suspicion. The link model of `tests/peer/test_pacer.py` confirmed it. No release has this bug.

**Symptom.** The table has the longest queue of an upload of 8.4 s, at a correct estimate of 4 MB/s and a round trip of 1 ms. Heartbeats wait in that queue.

| Path | 0.5.0 | With the bug | Fixed |
|---|---|---|---|
| Direct | 0.06 s | 0.06 s | 0.06 s |
| Proxy that buffers 2 MiB | 0.58 s | 1.05 s | 0.58 s |
| Proxy that buffers 32 MiB | 1.69 s | 7.14 s | 1.69 s |
| Timers up to 0.2 s late | 0.05 s | 0.47 s | 0.05 s |

**Cause.** To [correct a low estimate](bug-refused-probe-throttles-a-link.md), the pacer raised it by half in each sample without unacknowledged bytes. A proxy acknowledges what it queues, and a late timer lets the queue drain. The raised estimate also raised the permitted backlog and the lowest pace.

**Fix.** Only a delivered rate replaces the estimate (`transfer/delivery.py`). After a sample that was sent at over 1.1 times the estimate, a ping follows each link's bytes, and they count when its reply arrives. That rate cannot exceed the link's. The ping has a payload of one byte, so that it overtakes no frame. A peer of 0.5.0 answers it like any other.

**Rejected.** Without any increase, a link that was congested during its probe stays throttled for a whole upload. A rate from TCP's acknowledgments would still grow by a quarter in each sample behind a proxy.

**Wrong guess.** The suspicion came from failures of `tests/faults/test_busy_links.py` on overloaded cores, but 0.5.0 fails it too: 1 of 6 runs, against 1 of 9 with this fix. In the three failures with logs, the members had marked the round's leader as too slow to catch up. They report such a leader as delayed, whatever its heartbeats, and it resigns after two failure timeouts. That is unchanged.

**Cost.** At most one ping per busy link and sample of 0.15 s. From a thousandth of the rate, the upload above takes 10.5 to 12.0 s instead of 11.4 to 12.5 s. With timers up to 0.05 s late it takes 15.2 to 18.6 s instead of 11.6 to 13.1 s, because a sender that misses its pace proves no higher rate. If every timer is up to 0.1 or 0.2 s late, it takes 50 or 84 s with a round trip of 80 ms.

**Tests.** The last two of `tests/peer/test_pacer.py`, and the last two of `tests/transport/test_replacement.py`.
