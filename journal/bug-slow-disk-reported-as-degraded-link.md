# A slow disk is reported as a degraded link

**Found by** a model acting as tester of [the largest sizes](largest-sizes.md).

**How it showed.** With a model of 8 GB and little page cache, one site's disk was saturated and delivered no chunk for 4 s. Up to 13 sites then warned with `link_degraded`, which sends the operator to check the path's MTU, and moved that site's traffic to relays. This happened in two of three rounds, on sound links.

**Cause.** The probe's chunk of padding was a bulk reply. A link produces one bulk reply at a time, so the padding waited behind a reply that was reading from the disk.

**Fix.** The padding is a `ProbeReply`, which waits only until the connection has drained. A source that passes the probe and sends nothing for a whole round is still found, as *withholding*. The bytes on the wire are the same.

**Test.** `test_source_that_loads_its_chunks_slowly_has_no_degraded_links` in `tests/simulator/test_stalling_members.py`.
