# Bugs found, and their causes

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Model check | A fork after a data directory was copied and its original ran again | The copy voted in an all-member ballot; the original was still trusted, knew nothing of that vote, and completed an ordinary ballot | A voter that promised an all-member ballot promises no ordinary ballot in that round |
| Simulator | With several groups, a member whose row and column were all outbound-only never connected; every start with seeds took a full failure timeout | An on-demand dial by the higher key was deferred, and the request expired first; a successful dial to a seed never counted as tried | Requested dials are not deferred; a linked address counts as tried |
| Simulator | A round stalled forever after a copy's original ran again | Voters that had promised an all-member ballot refused ordinary ballots, but proposers saw a trusted majority and started only those | Voters report that promise, and do not count towards an ordinary quorum |
| API tests | An occupied `api_listen` port gave three lines, and the peer took part in a ballot before it exited | The API was bound after the peer had started | `run` checks the port before it opens the data directory |
| Simulator | With 2 or 4 members, a round stalled forever after the only copy of a merely accepted model was corrupted | Phase 1 left out that voter only if a full majority remained | The remaining promises need only intersect every majority |
| Fault tests | After a retention change on full disks, training resumed for 12 rounds and then stalled for good; a peer held up to 21 deleted files open | Reference cycles (a `Pull` and its callbacks, a cancelled task and its frames) kept model files open, and an idle peer runs no garbage collection | A closed `Pull` drops its callbacks, and owners drop their finished tasks |
| Fault tests | A wiped peer whose download takes 0.9 of a round finished an outdated model of which it had 2%, and was current one round later than possible | Before it heard anybody it began with the initial model, and leaving that one used up the single switch that was allowed | Switches are allowed until they have discarded a quarter of a model |
| Simulator | After a restart, backfill hung forever | A reply was lost on a half-open link, and replies to other calls kept that call from timing out | Only replies to calls of about the same age count as progress |
| Fault tests | A deleted model file stayed open after a link failed during a download | The call's future held the exception, whose traceback held the call | A local failure completes the future with an error packet |
| Fault tests | A new or wiped peer downloaded the initial model before the newest one | That download was created before the peer had heard anybody, and began with the first heartbeat | A download without any chunk is cancelled while the ledger is far behind |
| Benchmark, fault tests | A restarted peer reported 19 s left when 11 s were left, and its first update was excluded | It assumed a whole interval until the leader's next heartbeat, but was `ready` before that | At the end of a catch-up, the deadline comes from the heartbeats of members that have a quorum |
| Simulator | With several groups, one of two outbound-only members was never merged | Neither can be dialed, and their groups and columns shared no member with an address | Outbound-only sites also connect to the first two members that have an address |
| Soak | With `close_early`, a joiner 3,300 entries behind was still a learner 50 rounds after its approval | Only a model download held the round open, not the entries before it | A peer that is far behind and has appended entries within a failure timeout reports that it is catching up |
| Fault tests | With nine holders and a reset, a peer whose download takes 0.9 of a round was not current after three rounds in 2 of 4 start times | Its rate estimate included the wait for a cancelled download's bytes, so it reported a slow link, which ended the extension; the round after an extension was half as long | The extension depends only on the estimated time left and moves the later deadlines; the rate counts from the first chunk |
| Fault tests | A joiner needed all three rounds in 1 of 10 runs | An extension ended when the joiner's estimate briefly rose above one interval | The leader waits for the peers that caused the extension for as long as they make progress, up to the interval |
| Simulator | With several groups, one full disk stalled a round for as long as it was full | That site was alone in its group, so its sealed update had no owner to sum it | Updates of a group without a possible owner are not sealed |
| Simulator | A restarted peer answered `/v1/rounds/latest` with a round older than one reported before its start (first seen by the black-box checker) | It ignored accepted entries of the open round, and believed a neighbor that was itself behind | The first answer waits for a majority in which nobody has committed or accepted a later entry |
| History checker | A wiped peer was current after four rounds instead of three | Its request for entries was lost with a replaced connection, and it waited three failure timeouts for that one source | It asks another source after one heartbeat interval, and doubles that wait each time |
| History checker | Peers without a majority answered `latest` for 17.7 s | A 17 s pause counted as event loop lag and quadrupled the failure timeout, and groups added two more timeouts | Only sustained lag raises the timeout by more than half; the gap between leaders is one timeout |
| Soak | Under churn, a peer's memory grew by 6 MB per 1,000 rounds | Each closed connection kept its TLS buffers in a reference cycle, in the oldest generation, which was never collected | A closed connection drops its transport |
| Soak | Cyclic garbage of failed connections still accumulated under churn | With the raised young threshold, the oldest generation is practically never collected | The imported modules are frozen, and a timer collects the rest |
| Simulator | A restored leader answered `/v1/rounds/latest` with the round before the one it had reported | A neighbor vouched for that round with heartbeats from before the restart | A confirmation carries the age of its heartbeats |
| Fault tests | A joiner needed five rounds in 1 of 10 runs on an overloaded machine | Probably: just after a switch its estimate was missing or too high, so the deadline was not extended (traces show 5.9 s for 3.5 s) | The previous download's rate applies until a tenth of the new one has arrived |
| Simulator | A wiped peer answered `/v1/rounds/latest` with an old round just after a partition healed | Its neighbor vouched with heartbeats that the partition had held back | In one group, a member ignores vouchers for the first failure timeout |
| Trial from the manual | A site with a lost key was told to use `member add`, which the members refused, and warned about its own address; `doctor` failed outbound-only members at an unapproved joiner | The messages assumed a new name, and the checks assumed a member | The advice is `member replace` if the name is taken, and both checks skip those cases |
| Code review | Any key could stop a peer with one entry | A settings change with an integer key decoded, but hashing it raised `TypeError` | A value without a canonical encoding is a `LedgerError` |
| Code review | A former member could derive a later model | It could name that model as the base of a delta | Its requests get raw chunks |
| Code review | A former member could stop the rounds | Its claim of a later round made every member consider itself behind | Such a heartbeat does not count as presence |
| Code review | An unauthorized key could occupy hundreds of MiB per connection | One call raised its frame limit permanently, and the send queue had the members' limit | Both follow the connection's current limit |
| Code review | After a failed `fsync`, a peer could vote for a model that was not on its disk | The resumed download verified clean cached pages, and its `fsync` wrote nothing | Kept chunks are written again |
| Code review | `api.token` appeared in the log | aiohttp logs the offending line of a malformed request | Only the error's type is logged |
| Code review | The ledger was world-readable if `data/` was a mount point | SQLite created it with its default mode | It is created with mode 0600 |
| Code review | The offline commands failed on read-only media | A read-only WAL connection creates the log | Such a database is opened as immutable |
| Simulator | A round stalled forever after the only copy of an accepted model was destroyed and a directory was copied | An all-member ballot skipped no vote, and an ordinary one had too few other promises | A voter reports its lost model, and an all-member ballot counts it as having lost state |
| History checker, 1,000 peers | After machines failed, a gather stalled for 27 to 39 s | Inferred from the duration, which equals the call timeout: a reply took another relay than its request, and the caller could not see that route fail | A reply takes the route of its request, and a relay withdraws a link that closed even if it is back |
| History checker, 40 and 1,000 peers | Healthy sites were excluded as `upload_too_slow` | A slow or uninformed owner left a few chunks of every update unpulled, and the leader charged that to the uploaders | An upload counts as unfinished only while more than a third of the owners wait for it |
| History checker, 1,000 peers | 17 new update lists in 13 s after 499 peers were killed | Each failure that the leader noticed restarted the merge | The pause between two lists grows to half a failure timeout |
| Fault test | Backfill stopped for a whole round | An upload that nobody pulled counted as a busy link | Only an upload that sent a chunk within a failure timeout counts |
| Trial of the manual | `keep_best` could prune the best model | A round's score left out absent sites, so it won if a difficult site was offline | An absent member counts with its last report |
| History checker, 1,000 peers | With exactly 501 members up, nobody led for 120 s | A candidate dials at most 256 addresses at once and forgot the other requests, so the 499 dead members always came first | Requests stay queued, and addresses that failed go last |
| Benchmark, uneven links at 800 MB | 15 of 40 updates were excluded | Rate samples of 0.15 s measured TCP's bursts, so 100 Mbit/s sites became owners and fell silent under the load; a silent site's update was dropped even if fully delivered | Samples cover a tenth of the model; a delivered update stays listed until an owner changes |
| Simulator | A leaver stayed `leaving` | With several groups it dialed only one group, whose members all lacked an address | Non-members also dial the shared relays |
| Simulator | A peer with a corrupt database could not start | A flipped bit turned a blob into invalid text, for which Python raises an error without an SQLite code | That error counts as corruption |
| Simulator | A wiped peer's first `latest` answer was outdated | It trusted a neighbor whose majority consisted of heartbeats that a partition had held back | In one group, a neighbor's word counts only after it has lasted two failure timeouts |
| Failing-disk library | After a failed `fsync` and a kill, a peer voted in and reported rounds that a power loss would undo | The next process appended to log frames that only the page cache held | Every start checkpoints the log ([details](library-review.md#sqlite-after-a-failed-write-or-fsync)) |
| Source review | `keep_best = { metric = "loss" }` kept the worst model and pruned the best; a misspelled metric kept none, silently | `mode` defaulted to `max`, and nothing compared the metric with the reported ones | New settings must state `mode`; the warning `best_metric_missing` |
| Source review | `Client.get_model()` could raise `pruned` for the newest model, and `TypeError` on a leaving site | A commit between its two requests; `model_round` can be `null` | It asks again, and falls back to the committed round |
| Source review | `log --json` and audit bundles could contain `Infinity`, where the API has `null` | A float64 update can have an infinite distance | `null` everywhere |
| Scripted simulation | With several groups, a restarted peer's first `latest` answer was outdated just after a partition | Held-back heartbeats look new on arrival | A majority must reply to a poll ([details](latest-round.md)) |
| Simulator | A leader on a link of 3 kB/s or less stalled its round | Its queued heartbeats kept arriving, ever later | A member whose heartbeats are three timeouts old counts as offline ([details](late-members.md)) |
| Simulator | A leaver stayed `leaving` for ever after a retained model was lost on every disk | It waited for a majority to hold every retained model | It waits only for the models that it holds |
| Simulator | A slow owner in a group of two set the pace of every round | An owner lagged only relative to other owners | With one other owner, a member compares it with itself |
| History checker | With several groups and cut links, rounds stalled although a majority was fully connected | Two members that the leader heard had neither a link nor a common relay | Their data requests pass through the leader ([details](routes-and-successors.md)) |
| History checker | With several groups, outbound-only sites led | They own chunks in a group without open ports, and the next leader was any owner | The next leader and the successors prefer sites with an address |
| History checker | A successor began its ballot after 17 s | Each running member without a vote used up a turn | The directive names a voting successor, and known non-voters campaign last |
| Simulator | With several groups, a healthy site was excluded in place of a slow one, and rounds took 30 s (seed 700936) | Members also reported the combiners that were themselves waiting for the slow group | A member that lacks partial sums reports only their owners |
| Benchmark on three hosts | A round took 22 s after an owner was killed at the seal | Its last heartbeat, which reported a complete upload, counted as delivery to the owners that took over its chunks | Only a heartbeat that is newer than the plan proves delivery |
| Benchmark on 40 machines | The benchmark's own checks failed when one site was the victim of two faults | A host whose only site was recovering read no events, and paused that site after the commit | The host reads pending events, and waits for a recovery before the next fault |
