# Catch-up while rounds keep closing

## The problem

A peer whose download takes 0.9 of a round must hold the latest model within three rounds. It chases a moving target:
each commit makes its download outdated, and it has a tenth of a round to spare.

The test (`tests/faults/test_catch_up.py`) has 10 peers, one late trainer, a 4 MB model and a 4 s interval. A proxy
limits the joining or returning peer to 0.9 of a round per model, and resets its connections halfway. The figure is the
number of commits between the peer's start and the moment when it holds the latest model. All runs shared a 32-core
machine with other work, at load averages of 30 to 240.

The first version of the test started the peer at one point of the round, and passed. That was luck: a trace of
`status` at four start times showed two that were not current after three rounds. The test now has those start times.

## The rules, and what each one replaced

| Rule | First version | What was wrong with it | After the change |
|---|---|---|---|
| Switch to a newer model until a quarter of a model has been discarded | Switch at most once in a row | A wiped peer begins with the initial model. Leaving that used up the switch, so it finished an outdated model of which it had 2% | Not measured alone |
| No download starts while the ledger is far behind | The initial model was fetched beside the entries | Two models were downloaded instead of one | The first model file of a wiped peer 1,000 rounds behind is the newest one |
| The rate counts from the first reply | From the first request | After a switch, up to 1 MB of the old model is still in flight (0.7 s here). The first estimates were 7 to 15 s for a 3.6 s download, so the peer reported a slow link | With the next two rules: 0 to 3 rounds in 10 runs |
| An extension depends only on the estimated time left | It ignored peers that reported a slow link | That report flickered at a reset, and ended the extension with 9% of the model missing | See above |
| An extension moves the later deadlines | The schedule stayed fixed | The next round was half an interval long, so the peer fell behind again at once | See above |
| Estimates decide only whether an extension starts | They were checked throughout | One estimate above an interval ended it, and the next extension was three rounds away | 0 or 1 round in 10 runs |
| The previous rate applies until a tenth of a new download has arrived | Each download measured its own | Just after a switch there was no estimate, or one of 5.9 s for 3.5 s. One of 10 runs took 5 rounds; that this was its cause is a guess, as the overloaded proxy may also have been below its rate | 0 or 1 round in 10 runs |
| Fetching entries counts as catching up | Only a model download did | With `close_early`, a joiner verified 3,300 entries (about 650 per second) while 50 rounds closed without it | The soak run admits each joiner within its 50 rounds |
| A peer takes the deadline from the members when it has caught up | It assumed a whole interval until the leader's next heartbeat | Its trainer read 19 s left when about 11 s were left, and missed the round | The first `ready` status has the right time |

A switch always discards something, so the limit on discarded chunks remains: without it, a wrong estimate could make a
peer start every model and finish none.

The price of the extension rules is that a member whose download takes between one and two intervals can delay every
third round by up to one interval. A slower one never does: at six intervals per model, the others kept their 1 s
rounds, and it still finished whole models.

## Disk space and memory that reference cycles held

With full disks, a retention change committed and training resumed, but it stalled for good 12 rounds later. The peers
had pruned the models and still held them open: up to 21 deleted files each. A file closes with its last reference, and
downloads were in reference cycles. A stalled peer allocates nothing, so no garbage collection ever came.

| Option | Result |
|---|---|
| Truncate a file when it is removed | Rejected: it would destroy a hard-linked backup, and abort an export or a trainer's download |
| Collect garbage after each prune | Rejected: a full collection on the event loop in every round |
| Break the cycles | Chosen. Running with the collector off and listing the garbage found three: a `Pull` and its callbacks, a cancelled task and its frames, and a failed call and its exception |

Open files in the soak run fell from 41 to 50 to about 29. The same method found the soak run's memory growth: closed
connections kept their TLS buffers in a cycle. That was harmless until the collector's threshold was raised for speed: memory
then rose from 66 MB at round 1,000 to 108 MB at round 7,000. Breaking that cycle left those of failed connections, so a
timer now also runs a full collection every 30 s, with the imported modules frozen.

## Wrong guesses in the tests

- `rsync -a` of a cleanly stopped peer's backup did not stall the study. That is correct: the backup has no write-ahead
  log, so rsync leaves the newer one, which holds the latest vote. The stall test now takes its backup after a kill, and
  a second test covers the mixed files.
- A block-level snapshot needs no loop device. Renaming the `markers` directory keeps its file's inode and ctime.
- Another site's `seconds_left` is no reference for the deadline, because it is net of that site's own upload.
- Two holders do not share a download evenly if the joiner's own link is the bottleneck, nor need they. The test now
  limits each holder's link.

## Differences on a long, lossy path

In the history check on 40 machines with `int8`, one of 683 recoveries took four rounds. After its first model, the site fetched the next round's difference, although two later rounds had committed meanwhile. Differences save bytes but no round trips. A catch-up now uses them only at its start, and goes to the newest model after any download has ended. That was not the cause: the same site missed the limit again ([history-checker.md](history-checker.md)).

## One rule for unanswered requests

Three reports had one cause. Isolating the holder that was asked for the manifest raised a catch-up from 0.06 to 2.3 s. A download of a model that the ledger had pruned waited a failure timeout. And on a 3 Mbit/s link, the backfill filled its window while the catch-up waited for a manifest. We guessed that this also explained the miss on 40 machines; [it did not](#what-fills-a-slow-link-after-a-partition).

An audit of every step found four different rules for a missing reply. All now use `compute_hedge_time`, which is the rule that the entries had.

| Step | Before | Now |
|---|---|---|
| Entries, checkpoint | Hedged, but a fetch that spanned a partition became the estimate for the next one | One fetch at most doubles the estimate (no test isolates this) |
| Older entries | One random peer, until the call failed after three failure timeouts | Hedged |
| Latest round, delegated | Always the same reporter | Hedged, the leader first |
| Manifest | One holder at a time, until the call failed | Hedged |
| Chunks and differences | One duplicate, after twice the time that a full window takes. The window is at least 1 MiB, so that is 5.7 s at 3 Mbit/s | A transfer that receives nothing hedges after two round trips and 0.2 s, with any number of peers |
| Holders | Neighbors only, for a failure timeout | All, after one heartbeat without progress |
| Outdated target | Left after a failure timeout, or at once in the peer's start round | Left at once if it is pruned and has no manifest, and after one heartbeat if it is pruned or has no chunk |

The scenarios of `tests/simulator/test_catch_up.py` isolate the steps: the first two peers that get one type of request never answer it, but keep sending heartbeats. The figures are virtual seconds from the start to the newest model, for two seeds, with a failure timeout of 5 s.

| Unanswered request | Before | Now |
|---|---|---|
| Entries; checkpoint | 3.4, 3.4; 3.3, 3.25 | The same |
| Manifest | Over 18, over 18 | 0.9, 0.85 |
| Manifest, two groups | Over 18, over 18 | 0.55, 0.4 |
| Chunks | Over 18, 0.85 | 0.9, 0.35 |
| Chunks, two groups | Over 18, over 18 | 1.2, 1.2 |
| Differences | Over 18, over 18 | 0.9, 0.7 |
| Pruned model, from the commit that prunes it: manifest; chunks | 3.8; 3.8 | Under 0.05; 0.1 |

The backfill now sends no request for chunks during a catch-up. That cannot recall requests that were sent, and 1 MiB of them takes 2.8 s at 3 Mbit/s. So its window also follows the latency of its replies. The two changes were measured only together, on real processes: six sites, `int8`, rounds of 1 s, and one 3 Mbit/s link that is down for seven rounds at a time. Both versions ran at the same time on one machine, at load averages of 50 to 85.

| | Runs with a miss | Recoveries | Worst |
|---|---|---|---|
| c56d586 (a run ends at its first miss) | 6 of 6 | 25 | 6 rounds, 7.1 s |
| Now | 0 of 6 | 54 | 2 rounds, 2.0 s |

An earlier run of the old code on the idle machine had no miss in nine recoveries, so one passing run shows little.

| Option that was not built | Why |
|---|---|
| Download without a manifest, as a gather does | It saves a round trip, but a resumed file needs the manifest, and a wrong chunk would be found only by the hash of the whole model. [Built later](#the-tail-of-a-recovery-on-a-shared-link) |
| Leave every outdated download that has no chunk | A peer whose round trip exceeds a round would never receive one |
| Leave every pruned model at once | With `keep_last = 1`, a slow link would never finish a model. The holders keep a model while they serve it |
| Drop the rule that only the first download may be an intermediate difference | A difference that takes nearly a round would be chased for many rounds. The rule is now one condition, in place of two that cleared a list |

## What fills a slow link after a partition

With every request hedged, the history check on 40 machines still missed promise 5 twice, both times at the site whose 10 Mbit/s carried five studies ([history-checker.md](history-checker.md#the-release-check-of-030)). The simulator cannot show this, because it limits each connection by itself.

My first guess was duplicated chunks on the downlink. The interface's counters showed that the *uplink* was offered 1.6 to 2.6 MB/s for five seconds after each heal, twice what it carries, although a recovering peer has little to send. A temporary count of every packet by type explained under 0.35 MB/s of that. The rest was no packet: each change of a link sent the whole list of 39 neighbors to all 39 of them, 50 KB, and 30 links came back one after another. Requests for chunks queued behind those lists.

| Change | Alone |
|---|---|
| `Neighbors` has only the change since the connection's last frame | The uplink's busiest second after a heal fell from 2.3 and 2.6 MB to 1.0 MB. The five studies' first model after a heal took 3 to 9 s before (15 recoveries, without other faults) and 3 to 7 s after (5, with local faults). |
| Entries that are arriving get three times as long before a hedge | In the simulator, a reply that takes two heartbeats is requested once instead of twice. On separate machines it was not measured alone. |
| The entries before a checkpoint wait while the newest model is missing, and their batches start at 64 KiB and follow the backfill's window | With only the first change, the site missed four times, three of them after a wipe. It received 1 to 2 MB of old entries between two of its models: the first batch left before the download had started, and a batch of 1 MiB cannot yield. This change and the previous one ran together in the [last check](history-checker.md#the-release-check-of-030). |

| Not changed | Why |
|---|---|
| A checkpoint for a wiped peer that lacks fewer than 100 rounds | It would remove about 2 MB from that recovery, but changes when `verify` works at such a site. It is the next step if this recovery misses again. |
| Smaller replies of entries | They make a duplicate cheaper, but add a round trip per 256 KiB on a link that is queueing. |
| A backfill that yields to other studies on the same link | A peer cannot tell them from any other traffic, and it already shrinks its window when replies queue. The backfills of the studies that were current first took half of the downlink while the others caught up. |

The same count showed two costs that do not depend on the model's size. At 40 members, heartbeats take 35 to 40 KB/s in each direction, and a secure round's released seeds up to 500 KB per member.

## The tail of a recovery on a shared link

After five fixes, the history check on 40 machines still missed promise 5 once. Each check took ten minutes and gave about 15 recoveries of the slow site after a partition, so every fix had been a guess. This time the reproduction came first.

### The reproduction

`benchmarks/recovery.py` runs five studies of 20 real peers, with 200 KB and rounds of 3 s. Four hosts have one peer of each study behind one link, so an outage gives 20 recoveries in half a minute. Three other members of each study are killed or paused during each recovery. It counts rounds as the history checker does. The link (`harness/wide_area_link.py`) is two TUN devices with a tbf each, and a process that delays and drops packets, so TCP's backoff is real.

I expected a deep queue on the 40 machines. A UDP stream at twice the rate showed 0.14 s and drops, with BBR and packets of up to 60,000 bytes. The runs below copy that, with a round trip of 90 ms and 0.2% loss. The old code shows the tail only once the studies' own traffic nearly fills the link:

| Old code (the parent of 77fb2af, or slightly older) | Recoveries | Seconds: median, 90%, worst | Most rounds |
|---|---|---|---|
| 8 Mbit/s, packets of 1,500 bytes | 40 | 3.8, 5.1, 6.2 | 2 |
| 6 Mbit/s, a queue of 0.3 s | 60 | 3.8, 5.9, 6.0 | 2 |
| 10 Mbit/s with 10% random loss, two studies of 40 | 48 | 3.4, 5.4, 7.1 | 2 |
| 5 Mbit/s | 120 | 4.4, 6.9, 13.8 | **4** |
| 4 Mbit/s | 60 | 6.4, 11.4, 16.6 | 3 |

### Causes

A temporary log of every request, link and download state showed no single cause. A recovery was a chain of steps that each waited for the slowest connection, on a link that the recovery itself overfilled.

| Seen in the traces | Change |
|---|---|
| Without a measured rate, a request had one chunk: 196 requests of 1 KB per model and per stage of a round | No request is smaller than 16 KiB |
| The manifest took 0.3 to 2 s before each download, with up to six duplicates | Only a download that finds a partial file fetches it. A wrong chunk fails the model's hash, and the retry then has such a file |
| The last request was hedged after 3 s, because late replies kept the transfer from counting as stalled. The duplicate went to the holder that had been asked least, which favors paused ones | The last quarter of a committed model, up to 256 KiB, is hedged after two round trips. Every duplicate goes to the holder that replied last |
| A commit discarded 191 of 196 chunks, although the next `int2` difference was an eighth of a model | A quantized model of which a third has arrived is finished, and becomes the next base |
| The backfills took up to half of the link while other studies caught up. Their windows grew unless two thirds of the replies were late, and a short queue delays only the retransmitted ones | Each late reply halves the window, down to one request. After an outage the backfill waits one failure timeout |
| 36 handshakes for 19 neighbors: both ends repeated their SYN, and the second connection closed the first with its calls | The higher key defers its handshake after an unanswered SYN, and cancels it when the other's arrives |
| The first burst of requests was lost behind the reconnections, and nearly all of it was requested twice | A catch-up over several rounds starts with 48 KiB in flight, and doubles that per round trip |
| After a wipe, one reply with 170 KB of entries took up to 8 s, and its hedge asked for the same bytes | Batches start at 64 KiB and double. A hedge asks for 16 KiB. A reply counts as arriving only while bytes arrive |

Connections in backoff from the partition were a wrong guess: they were already replaced, and the entries arrived after 0.7 to 1 s in the median.

### Results

Each row has the changes of those above it. The first five changes were measured only together. These are single runs on one machine with 32 cores and load averages of 25 to 160 from other work, so differences of a few tenths of a second mean nothing.

| Partition, 5 Mbit/s | Recoveries | Seconds: median, 90%, worst | With 2; 3; 4 rounds | Handshakes; chunks of failed requests |
|---|---|---|---|---|
| Old code | 120 | 4.4, 6.9, 13.8 | 11; 0; 1 | 36; 47 |
| The first five changes (cb5b5f5) | 120 | 3.9, 5.9, 8.9 | 18; 1; 0 | 35; 76 |
| One handshake (e3c059e) | 60 | 3.2, 6.1, 7.4 | 2; 1; 0 | 18; 20 |
| Slow start (1f2b434) | 60, and 120 | 3.3, 4.9, 6.1, and 2.8, 4.3, 6.4 | 0; 0; 0, and 4; 0; 0 | 18; 15 |
| Batches of entries (ddc4e8e), another seed, at load averages of up to 275 | 160 | 4.7, 7.7, 11.6 | 12; 0; 0 | 18; 45 |
| The same (4d31485), with the seed of the first row, at a load average of about 35 | 120 | 3.0, 4.1, 6.4 | 0; 0; 0 | Not counted |

| Other cases | Recoveries | Seconds: median, 90%, worst | With 2; 3; 4 rounds |
|---|---|---|---|
| Wipe, 1f2b434 | 80 | 4.9, 8.2, 12.2 | 27; 2; 0 |
| Wipe, with the rule for arriving replies (77943bc) | 80 | 5.5, 8.8, 11.9 | 24; 5; 1 |
| Wipe, with the batches of entries (ddc4e8e) | 80 | 4.5, 6.8, 9.2 | 25; 0; 0 |
| Packets of 1,500 bytes: old code; 77943bc | 100 each | 5.7, 9.4, 12.4 (at a higher load); 3.4, 5.3, 6.9 | 6; 0; 0, and 4; 0; 0 |
| Four studies of 40 peers on 8 Mbit/s, on an otherwise idle machine: 77fb2af; 77943bc | 96 each | 3.9, 6.1, 6.7; 2.7, 4.3, 6.2 | 2; 0; 0, and 3; 0; 0 |
| 4 Mbit/s, 77943bc | 60 | 4.6, 8.8, 13.2 | 11; 4; 0 |

The rule for arriving replies gained nothing measurable by itself; the simulator shows the case that it fixes. At 4 Mbit/s the rounds and heartbeats of the five studies fill the link without any fault, so no margin is left there. Rounds are a coarser measure than seconds: a slow site also lengthens the rounds that it is counted in.

| Tried or considered | Result |
|---|---|
| A fixed window of 48 KiB for every catch-up | It nearly halved the cancelled duplicates, but did not lower the times. Slow start keeps the first effect, and a single difference does not pay for it |
| Hedging by the transfer's own mean latency | The tail raises that mean, so the hedge still came after 3 s |
| Hedging the tail, without the later changes, at 4 Mbit/s | The worst time fell from 12.8 to 11.5 s, but the median rose from 5.2 to 6.3 s, with 10% more bytes. On a full link a duplicate costs what it gains, hence the two limits, and none for an uncommitted merge |
| Fetching the next difference while its base is arriving | Not built. It would save one step of about 1 s where a peer stays one round behind, which is the usual cause of two rounds |

`CatchUp` also kept its own table of the last two models. It now reads `History.previous_state`.

## The gather's owner

The session, the downloader and the catch-up all wrote one `Download`, whose state was a combination of `None` fields. Now only its own methods write it, and it has a `DownloadState`. Its owner passes a `DownloadPlan`, which orders the steps and gets the chunks. `round/gather.py` has the plan of a merge, so `archive/` knows no difference.

A second download class for the gather was rejected, because a commit passes a running gather to the catch-up, which would then need both types. A reply is decoded, verified and written as one `ChunkBatch` in one job, and the sync is a step of its own. So native batches change only `transfer/decoding.py` and `transfer/assembly.py`, and a vote on the difference changes the order of steps in `_MergePlan.run_steps`.

## The price of the backfill's pause

`test_keep_best_passes` failed once on 330a836 with `final_copies`. Two of three members stored the model of round 25, while the third had just been wiped. One holder was then replaced, and the checker stopped it three rounds later, although it still reported `leaving`. The other was wiped 6.5 s after the commit. The model was still on the leaver's disk, and the members warned that none of them had it.

The checker had broken the manual's rule that a leaver keeps running, and now waits for its release. It had passed so far, probably because the backfill was faster. The pause after an outage, and slow start, lengthen the time in which a recent model has only a majority's copies, by a few seconds per recovery.
