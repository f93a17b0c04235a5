# A refused link probe paced a healthy site at 1 kbit/s

**Found by** a model acting as tester of the data path.

**Symptom.** One of three sites started a few seconds late. Its trainer got `seconds_left` = 0, and a round that needed its update committed after 146 to 169 s instead of 1 s.

**Cause.** The neighbors had served their two model sizes of padding, and refused the probe. It then measured the heartbeats. The pacer sent at 1.25 times that rate, so no later transfer could show a higher one.

**Fix.** No rate outlives its evidence:

- A probe counts only if padding kept arriving, from more than half of its streams, for at least half of its time or a model's size. Otherwise the link stays unmeasured and unpaced. This also covers an outage, and a submission just after the start.
- Each neighbor gets its share of one model beyond that limit, so a site that starts late is still measured.
- The pacer raises its rate to what the link delivers ([how](bug-pace-rises-behind-a-proxy.md)), and shortens the time that the last reply still occupies. That corrects a low estimate from any cause.
- A download that is too short for a sample still raises a lower estimate. On a fast link, a small model's estimate otherwise kept the rate of an outage.

**Failed attempts.** Without the shares, two fast sites used up each other's limit in 0.1 s, and the slow site of `tests/faults/test_uneven_links.py` stayed unmeasured. Comparing the unacknowledged bytes with the pace times the round trip took one reply in flight for a queue. With 80 ms, an upload of 13 s then still took 64 to 586 s. Comparing them with the replies of the last round trip overshot behind a proxy.

**Cost.** A peer may answer three model sizes of padding in a round instead of two. A site whose probe [fails three times](bug-interrupted-probe-excludes-a-slow-site.md) has no upload time in its first `seconds_left`.

**Tests.** `tests/peer/test_link_probe.py`, and the last tests of `tests/peer/test_pacer.py` and `tests/peer/test_bandwidth.py`.
