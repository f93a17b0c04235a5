# Many studies on one peer

## Problem

Every experiment founded the consortium again: four commands and two files at each site, and another open port for each concurrent study. A round uses under 2% of its interval, so the processes were mostly idle.

## Design

One process runs one `Peer` for the consortium's own ledger, the *root*, and one for each study. The root is a paused study with a placeholder model, so elections, catch-up, disk recovery and membership need no second code path.

| Decision | Chosen | Rejected, and why |
|---|---|---|
| Processes | One, with threads and restarts per study | One per study: the link's budget would need interprocess state, and the study ID would be visible before TLS. |
| Connections | One per study and pair. The dialer's hello selects the study. | One multiplexed connection: routing, relays and authorization would all need a study dimension. |
| API | The token selects the study. | `/v1/studies/ID/...`: every client, URL variable and dashboard path would change, and the token must be checked against the path anyway. |
| Creation | Commands in the root's log (`ledger/commands/studies.py`) | A `Change` in an entry, as first planned: its approvals are a majority of all members, carry no incarnation, and end when it is applied. All three are wrong for a study. |
| Settings and tensors | A draft that invited sites fetch by its hash | In the log: every member would read them, and a sweep of 20,000-tensor models would add megabytes to each checkpoint. |
| Founding | A command of a consenting site, at once if all invited have decided, else 10 s after the last consent | At the consent that reaches the threshold: with automatic approval, nearly half of the sites would then miss round 1 for being milliseconds late. The command also lets the root record the genesis hash without knowing the draft. |
| Members | Each site signs the ordinary approval in each study, after a quorum read of the root | A proof of the root's entry in the study's: its ledger would not verify alone, and the checks of the handover would need a second path. |
| Compute threads | Per study | Shared: these threads touch files, so one frozen volume would block all studies. |
| Finished studies | Suspended, and resumed by a request or a hello | Stopped for good: scores after the finish and a new disk both need a majority. |

None of the rejected options was built.

## Safety

- **Incarnations.** A site creates a study's data directory before it consents, and the consent names its incarnation. A directory that is recreated after a loss gets no database, so it starts as a disk that lost its votes. One case needed more: a site that also lost the root repeats its consent with a new directory, and the log keeps the first. That directory would look like a rebooted one, which an all-member ballot trusts. `install_genesis` compares the incarnations and marks it as restored.
- **`--restored`** writes a marker into every study's directory first, because a suspended or unfounded study may open its data only in a later process.
- **Failed requests.** A consent may commit after its request has failed. So a directory is replaced or removed only after an empty command of the same site has committed, which invalidates the earlier one.
- **Removal is not atomic.** The leaver stops sending at once, and keeps voting. The others finish the open round, as in a standalone study, and hold their updates if its entry has not removed the leaver. Holding at once would cost every study one round at every removal.
- **First sums.** See `consortium/first_sums.py`. Requiring all founders in every secure study is simpler, but one site without a trainer would then block a study that shares its model with nothing.
- **`min_updates`.** Its default follows the member count. Three founders of five invited sites would have merged two updates, which nobody consented to, so the genesis then states the value.
- **Suspension.** If every running peer resumed the others, they would never all stop. The hello of a peer that has no request or work of its own is marked as passive, and resumes nobody.

## What the first independent test found

| Fault | Cause | Fix |
|---|---|---|
| A member that had declined a deletion lost its models by leaving. | The majority was counted over the remaining members, in the entry that removed it. | Only a command decides a deletion. |
| A suspended study never resumed at an outbound-only site. | Only a hello resumed it. | A request on the root's link does too. |
| A new key undid a study's removal of its site. | The rule compared keys. | It compares sites, and the reconciler marks its own removals. |
| An approval was acknowledged, and an earlier withdrawal then committed. | A repeated approval sent no command. | It commits an empty one first. |
| A site that was down missed the scores after the finish. | Nothing resumed its study. | A peer records its number of decisions in the root before it suspends. |
| A secure sweep stalled after a founder's new key. | Nobody could join before the first sum. | A founder's site can. |

## Sharing the link

The studies share one token bucket (`transfer/pacer.py`). These figures are from `benchmarks.simulated_studies` at 100 Mbit/s, where processing takes no time and no packet is lost. One run each.

| Variant | Last commit of 8 studies of 20 MB, in link times (6 sites, rounds 1 and 2) | 5 MB beside 48 or 64 MB, in times of its round alone (8 sites) |
|---|---|---|
| A pacer per study | 1.26, 1.19 | 3.4, 3.1, 2.1 |
| One bucket with equal shares | 1.06, 1.02 | 3.3, 3.0 |
| The same, with the download window divided among the studies | 1.09, 1.03 | Not measured |
| One bucket, and 4 MiB of credit for a study that was idle | Not measured | 3.2, 2.9, 2.6 |
| One bucket, and 10 ms of queue instead of 40 while several studies send | Not measured | 2.7, 2.5, 2.8 |
| One bucket with both (chosen) | 1.09, 1.08 | 2.5, 1.8, 1.7, 2.0 |

I expected the small study to lack bandwidth, but the credit alone gained almost nothing. Its round is a chain of messages, and each waited about 60 ms in the queues that the large study kept full. With 4 sites, the chosen variant still took 2.5 to 3.2 times as long. Dividing the window gained nothing, so it was not kept.

A sweep's initial model crossed the proposer's link once per study and site. A founder now downloads it for the first study and copies it for the others.

### Workload L on real peers

`benchmarks.many_studies`, with 16 sites at 100 Mbit/s and `int8` on one machine with 32 cores. One run of each.

| Scenario | Result | Target |
|---|---|---|
| Eight studies of 20 MB, last commit | 17.2 s in the first round, then 11.2, 10.9 and 11.9 s. The link needs 6.1 s, so the median is 1.83 link times. | 1.2, missed |
| Its inclusion | 511 of 512 updates | All, missed |
| 5 MB beside 400 MB | 0.93 s against 0.67 s alone, which is 1.40 times. The worst of 15 rounds took 1.86 s, or 2.8 times. All updates were merged. | 2.5, met in the median |

The simulator's 1.08 did not carry over. Two causes are likely, and neither is confirmed:

- Each site's process used 9 to 11 s of CPU in a round of 11 s. Its studies share one event loop, which may be the limit.
- The busiest site sent 1.07 times the expected bytes in the first round, and 1.24 to 1.36 times afterwards. A study measures only its share of the upload, so the owner weights may have become uneven on equal links.

The cause of the lost update is unknown, because the run kept no logs.

## Idle and finished studies

`benchmarks.many_studies idle --sites 3` with 100 studies, on a machine whose load was about five times its cores: an idle study took 0.8 MB and 3.8 ms of CPU per second. That misses the target of 1 ms. In a profile of 30 studies, 60% of the samples were the peers' own ticks, largely their heartbeats. A finished study kept 1.0 MB, and took 0.17 ms per second while the directories were still scanned every 2 s, which is now 30 s. The memory was a leak: aiohttp's cache of middlewares held each stopped peer, with four descriptors.

A repetition with 4 sites after these changes did not end within its 170 s, so their gain is unmeasured.

## What remains

- Workload L's eight concurrent studies, starting with the two causes above.
- An idle study should send fewer heartbeats, or take its members' liveness from the root's link.
- The simulator runs several studies only on shared links. The supervisor uses real files, so creation and member changes under faults are tested on real peers (`tests/consortium/test_faults.py`), and not by `checker/`.
- Traffic is counted per site, so a study's token sees the site's total.
- Until a second site holds an initial model, only the proposer serves it.
- A study's invited sites cannot be extended, and `study upgrade` on a site upgrades only the root.
- `study list` needs a running peer. A new disk does not recover a deleted study's ledger.
