# Merging slow sites at full size

## Problem

With 800 MB on links of 30 to 1,000 Mbit/s, a first round merged 6 of 40 updates and took 107 s, and a second round had not committed after 160 s ([data-path.md](data-path.md#uneven-links-at-full-size)). The same workload at 20 MB on one machine met every target.

The runs below used 40 machines, 22 at 1,000 Mbit/s, 14 at 100 and 4 at 30, with round trips of 20 and 80 ms. Most used 100 or 200 MB and intervals of 70 to 75 s, which shows the same effects in a quarter of the time. Each peer logged its rates, requests and live links once per second.

## The first round knew no link rates

Every site owned chunks, and `seconds_left` allowed no time for the upload.

| Option | Verdict |
|---|---|
| Wait for every upload in a round without estimates | Not built. A 30 Mbit/s site would end the round 130 s late, also after each of its restarts. |
| Download chunks of the current model as a probe | Not built. It does not measure the uplink, and 36 sites with two requests each would queue 10 s of data at a slow site. |
| Exchange padding with all neighbors, and grow a request only while its replies are prompt | Kept |

The probe measured 3.0 MB/s on the 30 Mbit/s links, 10.1 on those with 100, and 82 to 123 on those with 1,000, where later rounds measured 3.5, 12.5 and 110 to 125. With it and a 10% margin on the upload time, the first round at 100 MB committed 1.6 s after the deadline with every punctual site. It costs each start at most 3 s and about one model of traffic, and is skipped below 4 MB and on loopback.

The first version kept the peer in `recovering` for the whole probe. A restart at 800 MB and 1,000 Mbit/s then took 4.5 s instead of 1.6 s, and a catch-up 10.6 s instead of 7.7 s. The peer is now ready as soon as the rate so far fits an upload into half of the grace period, and the probe continues behind it.

## The leader dropped updates on estimates one second old

Each drop also lowered the median from which the next cutoff was computed. `cutoff.py` now keeps dropped uploads in the median, judges an upload only after a third of the grace period, and discounts the estimate by 20%. With the probe in place, no run reached the old cascade again, so this change was checked only in `tests/peer/test_cutoff.py`.

One run showed that a drop can cost more than it saves. The site with 52% of the samples was dropped 3.7 s before its end, and the new merge took 9 s. An upload that is about to finish now gets one more failure timeout.

## Wrong guess: the gather floods a slow link

The theory was that overdue requests leave the pull window, so that a slow site requests ever more and its heartbeats queue up. The logs showed 4 to 10 requests in flight at the slow sites. The window was not changed.

## Single connections stalled during long uploads

In one round, the leader excluded a healthy 100 Mbit/s site as absent. That site heard the leader, but its own frames on that one connection had not arrived for 6 s. The pacer sent 5% faster than the measured rate, and the measured upload rate included the socket buffers. So the bottleneck's queue stayed full for the whole upload. `ss` and `nstat` showed retransmissions on every connection and 206 timeouts at one site. The likely mechanism is that a connection's retransmissions are lost again in that queue, and its timeout doubles each time. The uploads of the 20 MB workload end before that matters.

| Pacing, 200 MB, three rounds | Per-second samples with a silent link | Upload at 30 Mbit/s |
|---|---|---|
| 1.05 times the measured rate | 140 | 3.6 MB/s |
| Reduced in proportion when the unacknowledged bytes exceed the round trip plus 40 ms | 0 | 3.6 MB/s |

At 800 MB, two rounds had 10 such samples. A hard window on the unacknowledged bytes was not built, because an owner's merged chunks share those connections and would stop its upload.

Any TCP connection can stall, so the control plane now tolerates it as well. A peer announces its live links on silent links too, the other end sees that it is missing from that list and uses a relay, and a member whose link is silent gets a second timeout if a relay still hears it. Before, a site was excluded from two rounds in `test_site_is_merged_while_its_connection_to_the_leader_stalls`; now from none. The first version gave the second timeout to members without a direct link as well. A former leader then kept a direct quorum for 5 s longer, and ran its own poll for the latest round.

## A group whose only owner is slow

The changed timing moved the throttle of simulator seed 212121 to a site that is alone in its group, and every round took 30 s. No member of its own group can report such an owner, and the cutoff does not see partial sums. A site's own estimate cannot decide it either, because the fast end of a slow connection sees the same rate. The owners of the other groups now report it after the grace period, and the leader leaves the group out if most owners agree. That round took 11 s, and the next ones 2 s.

## Result

At 800 MB with 600 s rounds, the first round committed 13.0 s after the deadline and the second 7.4 s, both with every punctual site. On 8fd2764, with other machines and stragglers, they took 19.0 and 10.1 s; one submission of the first round took 9.4 s. With the order of the members reversed (200 MB), a 30 Mbit/s site led the first round, which committed after 2.5 s.
