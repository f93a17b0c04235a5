# Slow writes stop a site's upload

**Found by** a model acting as tester of [the largest sizes](largest-sizes.md).

**How it showed.** In workload J, one medium site's disk was saturated for 35 s. For 26 s that site sent 0 to 5 MB/s on a link of 37, and all 72 sites waited for the rest of its update. With 4 billion parameters, the last upload ended up to 34 s after the last submit call.

**Cause.** A large update is in a temporary file, and a reply loaded its chunks on a compute thread. Those threads also write the inputs and the gathered model. ext4 serializes the writes to one file, so one throttled write kept all threads in `ext4_buffered_write_iter`, and the replies queued behind them.

**Fix.** Replies with chunks of an update, a sum or a merge load them through `Runtime.run_read`, which has three threads of its own.

Eight machines with 1,000 Mbit/s and a round trip of 50 ms closed one round of 4.4 GB in `int8`. One disk was limited to 20 MiB/s, with at most 2 GB of dirty pages. Two such clusters took turns with the versions. Inclusion was 100%, and all six runs committed the same model.

| Commit, seconds | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Before | 174.5 | 60.5 | 40.8 |
| With the fix | 28.2 | 33.4 | 20.4 |

The links need about 16 s. The slow site's own adoption still waits for its disk.

**Not changed.** A patch is written to a cache before it is sent, and a masked chunk may be computed on demand, so both still need a compute thread. So does a catch-up's reply, which has other sources. A chunk that has left the page cache must be read from the slow disk.

**Cost.** Up to three more threads, which start only if chunks are in a file.

**Tests.** `tests/simulator/test_blocked_writes.py`, and `test_read_runs_while_all_compute_threads_are_blocked` in `tests/peer/test_threads.py`.
