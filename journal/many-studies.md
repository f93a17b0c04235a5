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

The first measurement of `benchmarks.many_studies`, with 16 sites at 100 Mbit/s and `int8` on one machine with 32 cores. One run of each.

| Scenario | Result | Target |
|---|---|---|
| Eight studies of 20 MB, last commit | 17.2 s in the first round, then 11.2, 10.9 and 11.9 s. The link needs 6.1 s, so the median is 1.83 link times. | 1.2, missed |
| Its inclusion | 511 of 512 updates | All, missed |
| 5 MB beside 400 MB | 0.93 s against 0.67 s alone, which is 1.40 times. The worst of 15 rounds took 1.86 s, or 2.8 times. All updates were merged. | 2.5, met in the median |

The simulator's 1.08 did not carry over, so the next step was a timeline of the link's use on real peers.

### The roofline

| Part | Factor on the link's time |
|---|---|
| The bytes that a site sends: the input backups of 16 owners, heartbeats and frames | 1.06, measured |
| TCP, IP and Ethernet headers, and acknowledgments | About 1.06, computed |
| The first encoded block, and the hash, vote and commit after the last chunk: about 0.4 s for one study alone | 0.07 more |

That is 1.19, so the target needs eight studies to start and end as quickly as one. They share one GIL, and a site spends 5 to 6 s of CPU on the round.

### Each change

These runs had 4 sites and 0.35 of the sizes and the rate, on three cores of a busy machine, where the link needs 4.9 s. Each shows three rounds of one run, and differences below 0.4 s are noise.

| Change | Its own effect | Last commit |
|---|---|---|
| A study's upload rate includes the other studies' bytes. | With 6 sites, the reported link rates were 0.13 to 1.2 of the true one, with a median of 0.39. Now none is below 1. | |
| Requests grow with the number of downloading studies, and the bucket stays ahead of the event loop's lag. Measured with the first. | With 6 sites, 2.7 to 3.9 s of CPU per site instead of 3.8 to 4.6. The link is 95% busy between the first second and the last. | 7.0, 6.9, 6.5 |
| A request counts as late only after a time that allows for the other studies. | A site sends 1.03 to 1.06 times the expected bytes instead of 1.05 to 1.08. | 6.6, 6.6, 8.5 |
| Three large compute jobs at a time for all studies. Not kept. | None. With 16 sites on 32 idle cores: 8.98 and 8.44 s, beside 9.71 on a contended host and 8.47 without it. | 6.6, 6.6, 6.5 |
| A fixed order among the studies, by up to 1.4 MB of credit. Not kept. | The first commit is 0.8 s earlier, and the last one about the same. | 6.6, 6.5, 6.3 |
| The lag counts up to 30 ms instead of 60, the median capacity replaces the highest, and the first requests stay small. | No seal was late any more, where one per round had been 2 to 3 s late. The uplinks still drop 600 packets per round. The machine's load had doubled. | 7.4, 7.1, 7.1 |

I expected the 24 compute threads of eight studies to starve the event loop, but limiting them to three changed nothing.

All kept changes together, with 16 sites on 32 idle cores and the old and new code alternating. The benchmark now starts its clock when all submitting threads are ready.

| | Last commit of the second round, in link times | CPU of all peers | The busiest site's bytes |
|---|---|---|---|
| Before | 2.05, 1.59, 1.60 | 150, 130, 126 s | 1.34, 1.10, 1.13 |
| After | 1.47, 1.59 (contended host), 1.38 | 103, 114, 88 s | 1.06, 1.07, 1.07 |

The target of 1.2 is still missed. The link idles during the first second, in which a site receives and encodes 160 MB, and during the last one. Most of the CPU time does not depend on the size: at a fifth of the sizes, a site of 12 still took 5 s. It goes to chunks, requests and steps in Python, and no part has more than a sixth.

A study of 5 MB beside one of 400 MB took 1.20 times its time alone, and 1.74 times in the worst of 20 rounds.

The lost update has not recurred: these runs merged all of their 2,048 updates, as did 12 sites on three cores, which took 3.5 link times. Its cause remains unknown, and the benchmark now prints the reason of each exclusion.

## Idle and finished studies

`idle-studies.md` has the cost of an idle study. A finished one first kept 1.0 MB, which was a leak: aiohttp's cache of middlewares held each stopped peer, with four descriptors.

## Faults during a creation or a change of the members

`python -m simulator --consortium` runs the product's supervisor on the virtual clock. Its study directories are real files, and each `data/` is a simulated disk, so a crash can hit between any two writes. Simulating the other files too would have needed an interface for all of `site/`. `python -m checker run --studies N` does the same steps on real peers, and gives each study the standalone checks.

The first 300 schedules passed. They never removed a site during a creation, finished no study, and switched a leaver off only after all had recovered. With those added, the simulator found four faults. None lost data or forked a ledger.

| Fault | Cause | Fix |
|---|---|---|
| A site that left during a creation showed the study as `proposed` forever, and a founder among them never started it. | Its consent had ended with its membership. | A founder still starts its study, and the others show `removed`. |
| The same after a restart of that site | The supervisor waited for a majority, which a former member never gets. | An ended ledger is final. |
| A joiner showed `learner` forever, and its trainer waited, if the study finished first. | The members serve nothing to a key that the last entry has not admitted. | The consortium's record of the finish decides. |
| A kill and another site's wipe left a new study of three waiting for `confirm-disk`. | The kill fell between the database and its marker, and the repeated consent used that directory. | An incomplete directory is created again. |

The checker found that a fold of a secure sweep can never merge if a founder leaves between the first sums. That is the rule of `first_sums.py`, but the warning advised lowering `min_updates`, which has no effect.

Following the manual by hand found three more. A restore or a new disk ended every running trainer with status 401, because its study's token was new. Deriving the tokens from the site's would bring back one that the operator had replaced, so the client reads the file again. `verify` passed a backup that had no study. The example trained every fold on the same scans.

## Extending a study

`study invite` records approvals in the root, and a majority of the proposal's participants adds the key to the invited. The study's own `member add` was the alternative, but a sweep of five would need five approvals per site, and the root would not know who may read the draft. The root does not know whom a study has removed either, so such a site refuses to approve, and still counts toward the required majority.

## What remains

- Workload L's eight concurrent studies need less CPU time per chunk and request.
- Without secure aggregation, `update_hash` is the file's plain SHA-256, as in a standalone study, so equal files are recognizable across studies.
- Traffic is counted per site, so a study's token sees the site's total.
- Until a second site holds an initial model, only the proposer serves it.
- `study upgrade` on a site upgrades only the root. A new disk does not recover a deleted study's ledger.
