# The history checker

## Problem

The model check and the simulator share their authors' assumptions, and neither uses real sockets, signals or disks. The checker was written from the documentation alone, by a model that had not read the source, and talks to peers only as a user does.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Judge while running, or record and analyze? | Both considered | Record. A power loss kills the checker too, histories of several machines can be merged, and each check can be tested on a doctored history. |
| Partitions | Network namespaces; TCP proxies | Proxies need no privileges. A site advertises one address to everybody, so a proxy must find out who dialed: one `sock_diag` query gives the socket's inode, and `/proc/PID/fd` its owner. The proxies share one core with the clients, so they suit about 50 peers. |
| Which request was merged? | One body per site and round; one per attempt | One per attempt. "A refused update is never merged" cannot be checked if a retry has the same hash. |
| Update contents | Trained from the base model; generated from a seed | A scaled slice of one random pool, so a 48-bit seed regenerates it. A float64 tensor exposes the order of summation, which float32 rounding would hide. The base model is then only a claim, as it is for the peer. |
| Promise 2 | Group inspections into snapshots; judge each member by its first inspection after the report | The second needs no common instant, so one rule covers a freeze, a power loss of some or all machines, and the end of the run. Unknown and wiped disks count as holders, so it raises no false alarm. |
| "A minority stalls" | Allow one or two rounds in flight; use `proposed_at` | An entry proposed after the cut cannot have been in flight, so no allowance is needed. |
| Record size | Plain JSON lines; gzip with a flush per event | Gzip, 16-digit hashes, and whole entries on four hosts only: 0.5 kB per peer and round, measured with 12 and with 100 peers. |

## Random faults missed two planted bugs

The first version ran once per bug, with 5 peers, seed 1 and every scenario, for about 150 s.

| Planted bug | First version | Now |
|---|---|---|
| `stale_update_merged` | `listed_update`, `bad_accepted` | not run again |
| `chunk_from_old_list` | `merge`, in 6 rounds | not run again |
| `wrong_member_set` | `certificate` | not run again |
| `accepted_entry_ignored` | missed | `fork` at the first attempt of `--faults isolate_reporter` |
| `wiped_voter_trusted` | missed | `fork` at the first attempt of `--faults wipe_voter` |

I had expected that stopping the leader near the deadline would hit the window between a commit and its announcement. On loopback that window is too short. The new scenario delays every link by 20 to 60 ms and cuts off the first reporter in the same event loop step as its report.

The wiped-voter scenario existed, but half of the heals delivered the bytes that the partition had held, which can tell the outdated members about the commits. It also waited only 7 s. It now discards those bytes and waits 12 s. I changed both at once, so I do not know which mattered.

A killed process keeps its page cache, so the two planted `fsync` bugs need [real power loss](#planted-bugs-under-power-loss).

## What it found on one machine

| Run | Finding |
|---|---|
| 4 peers, 0.3 s rounds, all killed at a first report | For under a second after the restart, peers were `ready` and called round 226 or 227 the latest, although 228 had been reported. Nothing forked. |
| 40 peers, 3 s rounds, a three-way split 12 s after a long pause, on an overloaded machine | Peers without a majority refused only after 17.7 s. The checker's limit is 16 s. Nothing was committed. |
| 15 peers, 1.5 s rounds, a wiped peer after a pause of the majority | It waited 6 s for one member's reply with the missing entries, and was current after four rounds instead of three. |

Two more runs failed with restarted or new peers that could not download any model. The editable checkout had changed its chunk requests at that moment, so old and new code were mixed. Both seeds passed on a fixed copy. Run long checks from a copy that does not change.

On fd9abc5, 250 peers on 32 cores passed with `setup` and `agent` (seed 88124, 8 s interval, all six local faults): 46 rounds, 10 disk losses, and 23 recoveries of at most one round. A run of 250 peers with a membership batch on 8 cores was overloaded and was abandoned after 11 minutes without an analysis.

## A second list of promises

Another model listed 41 promises from the documentation before it read the checker. The largest gap was inclusion: a peer that merged one update per round and gave the others a reason would have passed.

| Gap | Options | Choice and reason |
|---|---|---|
| Inclusion | Compare with the deadline; compare with the peer's own `seconds_left` | `seconds_left` is what a trainer is told, and it allows for the upload. The 90% limit was set before the first run. Rounds without a fault then had 100% in every run. Rounds with a fault are reported and not judged, because a cut link may cost a healthy site its update. |
| Wrong clocks | A fake clock for each peer; step the machine's clock and let the agent keep the time from `CLOCK_BOOTTIME` | The second also reaches TLS and needs no library. libfaketime 0.9.10 made `time.sleep` fail in Python 3.11, which looked like failures of the peer. The agent was tested with a preloaded library that shifts only the wall clock, not yet with `date -s`. |
| Changes of settings | A loop of their own; alternate with the changes of members | Alternate. `cluster approve --all` of one loop would approve the other's proposal early, and hide a change that needs only one approval. |
| 200 peers exceeded 20,000 file descriptors | Raise the limit; proxies in several processes; no proxies above 64 peers | No proxies. The hard limit cannot be raised without privileges, and one core could not carry that traffic either. Link faults at that size need separate machines. 200 peers then passed with `audit,kill` on 10 cores (d780b34, seed 71118), with about 1,000 descriptors. |

| Run | Finding |
|---|---|
| 0d519ab, 12 peers in groups of 4, half of them outbound-only, `pairwise`, seed 71105 | Three of three faults stalled the merge for 33 s, until the links were healed. With one group the worst gap was 3.6 s, and without outbound-only sites 22 s. On d780b34, that seed and three others had worst waits of 15, 11, 7 and 6 s. |
| The same without a fault, also on d780b34 | With several groups, outbound-only sites take regular turns as leader. |
| 2bed828, 40 agents on loopback addresses, groups of 16, seed 71140 | Passed, but a paused leader whose five successors had lost their disks was replaced only after 17 s. |

Runs of 4 to 90 peers with clones, corrupt databases, changes of settings and clock steps of up to 11 years found no fork, lost round or wrong merge. One run was vacuous because `restore` had chosen sites that were just wiped, so a disk scenario without effect is now repeated.

Scripts that used only the commands and `Client` checked the following once on 0d519ab, and found no failure: SIGTERM and SIGINT under load, backups of a running peer, a declared snapshot, a move of all directories, a copy that runs beside its original, a corrupt model file, a full disk, `keep_every` and `keep_best` after a wipe, a withdrawn approval, a new address, the finish, a successor study, and nine of the warnings.

## Runs on separate machines

The machines were VMs whose traffic crosses tunnels on their own cores, with packets of up to 60,000 bytes; their speeds differ by up to a factor of two. A power loss kills the processes without closing connections and drops unsynced writes. Every run had 10% stragglers and 30% bad submissions, and every merge of a complete run was recomputed. No limit was changed.

### 40 peers on 40 machines

One core each, 1M parameters, a 5 s interval and `keep_last=6`. Eight links had 1,000 Mbit/s and 10 ms of delay, 26 had 100 Mbit/s and 20 ms, and six had 30 Mbit/s and 40 ms. Each run had all six local faults, four joins and four leaves.

| | 06e1cd5 | 125d998 | 2e3a109 |
|---|---|---|---|
| Seed, seconds under faults, rounds | 60131, 1,830, 216 | 60141, 620, 87 | 60151, 480, 79 |
| Power losses of all machines; of 14; of one | 10; 1; 4 | 3; 0; 1 | 3; 0; 1 |
| Partitions | 5 | 1 | 1 |
| Kills, pauses, wipes, restores | 155, 146, 41, 62 | 62, 35, 16, 18 | 47, 33, 14, 12 |
| Recoveries judged; most rounds until current | 569; 1 | 161; 1 | 150; 1 |
| Last answer without a majority | 5.8 s | 5.0 s | 4.5 s |
| Commit gap: median; worst without a fault | 6.6 s; 10.4 s | 6.6 s; 9.6 s | 5.6 s; 7.2 s |
| Worst gap with a power loss, including the restart | 33 s | 32 s | 26 s |
| Worst gap with a partition | 61 s (48 s without any majority) | 10 s | 11 s |
| Longest wait with a majority available (limit 45 s) | 22 s | 22 s | 18 s |
| Updates merged; excluded as `upload_too_slow` | 6,772; 325 | 2,760; 23 | 2,372; 11 |
| Result | passed | passed | passed |

Kills include those for wipes and restores. The first run's partitions were two minorities, two halves, three thirds and one direction. It also filled one disk (worst gap 8.5 s) and paused all machines for 17 s (31 s). Its 325 exclusions were a bug that no promise covers: the backlog of a slow chunk owner was charged to fast uploaders. d47c260 fixed it.

A last run on fd9abc5 (seed 60161, 200 s under faults, 45 rounds) used 4-core machines with a 50 ms round trip, and five links of 30 or 100 Mbit/s. It had one power loss of all machines, 20 kills, 15 pauses, 14 disk losses, four joins and four leaves. It passed, with 61 recoveries of at most one round and a worst commit gap of 17.6 s.

### The release runs

These used the second list of promises: outbound-only sites, clones, corrupt databases, changes of settings and members, and on separate machines also wrong clocks, a partition and power losses of all machines. The machines had 30 to 1,000 Mbit/s. The two later commits used 1.1M parameters there, so that the link probe runs.

| Commit | Peers | Seed | Rounds | Disk losses | Recoveries judged | Longest wait with a majority | Result |
|---|---|---|---|---|---|---|---|
| 8fd2764 | 40 machines | 71240 | 47 | 68 | 129 | 20.7 s | passed |
| 8fd2764 | 250 on one machine | 71250 | 42 | 115 | 362 | 14.4 s | passed |
| 1ea0783 | 40 machines | 93240 | 43 | 60 | 124 | 15.6 s | failed `merge` in one round |
| 1ea0783 | 250 on one machine | 93250 | 40 | 80 | 344 | 22.2 s | passed |
| b7c4ad2 | 40 machines | 93240 | 42 | 52 | 119 | 22.8 s | passed |
| b7c4ad2 | 250 on one machine | 93250 | 42 | 112 | 372 | 13.6 s | passed |

Every judged recovery took at most one round. The failure was the checker's: its agents had ml_dtypes 0.6.0 and its analysis 0.7.0, which cast 15 of 2,000,000 float64 values to another bfloat16, so the analysis regenerated an update that nobody had sent. The same records passed with 0.6.0. The workload now rounds by itself. The product's rounding gives the same bytes with both releases.

### 1,000 peers on 20 machines

Eight cores each, 5M parameters, a 30 s interval and `keep_last=2`. The site directories were on disks that keep unsynced writes, so these runs do not test `fsync`. The table has the commit gaps from the fault on; without a fault they were 22 to 41 s.

| | 06e1cd5 | f938ad3 | 125d998 | 2e3a109 |
|---|---|---|---|---|
| Seed, seconds recorded, rounds | 60132, 1,220, 28 | 60133, 305, 3 | 60132, 900, 19 | 60133, 500, 16 |
| A group killed during the merge | 53 s | | 58 s | |
| The leader's machine dies silently during the merge | 52, 57 s | | 51, 28 s | |
| 350 peers cut off | 65, 66 s | | 51, 28 s | |
| 499 peers stopped | 137 s (with the end of the cut), 58 s | 65 s, then none for 160 s | 45, 69, 138 s | 24 to 33 s in 8 rounds; 40 s at their return |
| 50 joins and 50 leaves | 108 s | | 83, 39 s | |
| Recoveries judged; most rounds until current | 1,214; 1 | | 1,159; 1 | 569; 1 |
| Last answer without a majority (limit 70 s) | 23 s | | 23 s | |
| Result | passed | aborted, not analyzed | passed | passed |

The stall limit is 170 s at this interval, so the runs passed with three bugs in them. The commit gaps and the peers' logs showed them:

| Finding | Fix |
|---|---|
| With silent members, a merge stood still for 27 to 54 s after the last list of updates, and up to 122 healthy updates were excluded. | d47c260: replies take their request's route. |
| The leader sealed 17 new lists in 13 s while 499 peers went offline. | d47c260: new lists are spaced. |
| With exactly 501 members up, nobody led for 120 s and all of them reported no majority. The first run hid this by stopping the peers for only 80 s. | e7ab07c, confirmed with the same seed and schedule. |

Still slow: the batch of 100 changes overloads the machines. On 125d998 its two rounds merged only 546 and 313 updates, and it was not run on a later commit. An overloaded agent records a `machine_pause`, which exempts the overlapping recoveries of its sites from judgement.

### Planted bugs under power loss

Three machines with one peer each, on 06e1cd5.

| Planted bug | Result |
|---|---|
| `model_without_fsync` | `model_durability` in 100 rounds, and corrupt model files, after the first power loss |
| `vote_before_fsync` | Missed by seven power losses at arbitrary times. Caught as `entry_durability` in one of four more, with one peer down, 600 ms of delay and the power cut just after a report. |

A peer syncs the commit itself, so a lost vote matters only until a majority has learned the commit. Power losses at arbitrary times are therefore weak evidence that votes are synced; the simulator is the better check of that.

### Defects of the checker that these runs showed

- Nobody proposed the removal of a leaver that had a machine to itself. The first 40-peer run continued with the fixed agent after its fifth power loss of all machines.
- A restarted agent repeated its first scenario, and a long `--fault-gap` would have delayed the end of a run.
- A fresh reading of the documentation gave three promises without a check. They are now `silent_exclusion`, `rotation` and `unrecorded_voter`, and all complete runs above were analyzed with them.

## The check of 0.2.0

A model that wrote none of the product checked the source of 8d99dee on one overloaded machine, with 8 cores. It found no fork, lost model or wrong merge.

| Checker run | Seed | Rounds | Merges recomputed | Disk losses | Recoveries judged | Result |
|---|---|---|---|---|---|---|
| 5 peers, `lossless` at first, `keep_last=6`, every scenario except `snapshot` | 81301 | 97 | 92 | 15 | 39 | passed |
| 7 peers, `int8`, disk and leader faults, changes of members and settings | 81302 | 91 | 85 | 24 | 50 | passed |
| 10 agents on loopback addresses, `snapshot`, two joins and leaves, a change to `int8` | 81303 | 37 | 37 | 14 | 18 | passed |
| 12 peers in groups of 4, three outbound-only, `int8`, `keep_last=6` | 81304 | 89 | 88 | 15 | 73 | passed |

Every judged recovery took at most one round. `rollback` needs the proxies, so no agent could roll back a disk; the scenario `snapshot` now does. It does not hide the lost votes from the other members, so it relies on `unrecorded_voter` and not on provoking a fork.

The scripts below used only the commands and the HTTP API. Each ran once unless stated, and none is in the repository.

| Promise | Check | Found |
|---|---|---|
| The five promises, inclusion, and rollbacks with and without a reboot | The runs above | Held |
| One huge update is excluded | One of five sites sent 1e30, with `lossless` and with `int8`, as in the next four rows | Excluded as `outlier` |
| A revert restores a retained model | All sites sent 1e30; pause, leader killed, revert to a round of `keep_every`, leader killed | All five peers served that round's bytes. |
| Disks can be replaced one at a time | All five were wiped in turn, each with a leader kill, across the resume | Each voted within 3.2 s, and every peer served every model of `keep_every`. |
| Idle API connections do no damage | 1,200 at each of three peers, and a leader kill | Rounds kept their interval. |
| `verify` passes afterwards | All five sites | Passed, without warnings |
| A study of 0.1.0 upgrades in place | Five sites of 805bf59, upgraded one at a time under training, by the changelog | Rounds stalled from the third site until `confirm-disk` at four, as documented. The study admitted a site, changed to `int8`, served every recorded model at all six sites and verified its old bundle. The old study had a change of settings, but none of members. |
| `keep_best`, full disks, a lack of inodes or descriptors, and `min_updates` | The scripts that reproduced these faults in 0.1.0, without leader failures | Passed |
| A backfill runs near link speed while rounds go on | A wiped peer of four behind `tc tbf` at 100 Mbit/s, 63 to 66 models of 4 MB, 4 s rounds, three runs | 71, 72 and 75 Mbit/s of old models; 82 to 85 Mbit/s with the rounds' traffic. The peer was `ready` after about 1 s in the two runs that timed it. |

A backfill can cost its own site a tight deadline. With a trainer that took 1 s, all updates were merged and the commit gaps were 3.9 to 4.1 s. With `close_early` and a trainer that took 3 s and ignored `seconds_left`, the site was excluded in every round of the backfill, in both runs. The second run recorded `deadline_missed`, also for two more rounds. The gaps were 4.3 to 5.1 s meanwhile. The cause was not isolated.

Not checked: secure aggregation, which is not in the product; power loss, separate machines and more than 12 peers; the state `forked`; all directories copied at once; a full disk together with a leader failure; and the promises about trainers, the dashboard, proxies and speed.

## The release check of 0.2.0

Another model that wrote none of the product listed the promises of the requirements, the README and the manual, and then read the checker. It read this file only afterwards. No run found a fork, a lost entry, model or evaluation, or a wrong merge. **In both of the last two runs the same recovery missed promise 5, and that is not fixed.**

### The promises

*New* marks what the checker did not check or exercise before. *Script* is a one-off script that used only the commands and the HTTP API, and is not in the repository.

| Promise | Check |
|---|---|
| One entry and model per round, in one hash chain; served and exported bytes have the entry's hash | `fork`, `chain`, `model_bytes` |
| A reported round is on a majority of the disks, also after a power loss | `entry_durability`, `model_durability`, `certificate`. New: a reboot no longer excuses a disk. |
| Replacing all disks, a minority at a time, loses no entry and no retained model | New: `final_copies`, `--replace-disks`. Script: the same in a paused and in a finished study. |
| A wiped, restored, copied, corrupt, rolled-back or rebooted disk votes only once it is recorded | `unrecorded_voter`, and `fork` in `wipe_voter` and `rollback`. New: a reboot of all machines. |
| A wiped peer starts from a checkpoint and later has every entry | `checkpoint`, `verify`, `final_copies` |
| Retention keeps what `keep_last` and `keep_every` select, across changes of the policy | New: `pruned` and `final_copies` derive the retained set. |
| A damaged model is never served, and is downloaded again | New: `corrupt_model` |
| A full disk costs no data | New: four disks were full for 25 s. That overlapped 9 or 10 rounds of each study on 12bcb0e, and only 2 to 4 on e9b1d34. |
| An acknowledged evaluation or approval is durable | New: `lost_evaluation`. Script: approvals, and evaluations after the finish. |
| The model is the documented merge of the listed updates, in every encoding | `merge`, `listed_update`, `min_updates` |
| Stale, foreign, malformed and conflicting updates are refused; a repeated one is harmless | `bad_accepted`, `valid_refused`, `conflict_accepted`, `repeat_refused`, `outcome` |
| Outliers are excluded, every exclusion has a reason, and timely updates are merged | `outlier`, `silent_exclusion`, `inclusion`, `starved_site` |
| A paused study merges nothing, and a revert restores its round's model | `paused_merge`, `merge`. New on several machines: `--pause`. |
| Members and settings change at recorded boundaries, by a majority; a former member gets nothing later | `membership`, `approval`, `status_members`, `status_settings`, `former_member` |
| Turning secure aggregation off needs every member, and a masked sum has three updates | New in `approval` and `min_updates` |
| A minority stalls and refuses; a majority proceeds; leadership rotates | `minority_commit`, `minority_answer`, `stall`, `rotation`, `outbound_leader` |
| A peer is current within three rounds, and gives no outdated answer after a restart | `slow_recovery`, `outdated_answer`, `final_state` |
| SIGTERM gives exit code 0 | New: `terminate` |
| A study of 0.1.0 upgrades in place, and its commands and examples keep working | Script |

The largest gap was in durability: a lost disk counted as a possible holder of every earlier round, so after all disks were replaced those checks could not fail.

Not checked here: what secure aggregation hides; signatures, except through `verify`; the recorded `distance`; `median`; the state `forked`; wrong clocks; warnings; the dashboard; containers; the callbacks for Lightning and Hugging Face; and speed. `keep_best` and proxies ran only in the reproduction scripts.

### 40 peers on 40 machines

Three studies ran at once on the same 40 VMs, with the seeds 92410 to 92412, 50,000 parameters, 3 s rounds, 10% stragglers and three outbound-only founders. Fourteen machines were 70 to 110 ms from the others, with 0.2% packet loss and 30 Mbit/s; one of them had 10 Mbit/s. The others were not limited. The schedule of 620 s had:

- all twelve local scenarios, four joins and four leaves;
- partitions of 10 and of 16 machines;
- power losses of 14 and of 26 machines without a reboot, and of all 40 with an emulated one;
- a pause with a revert, two changes of retention, and four full disks;
- a change to secure aggregation, `int4` or `lossless` while one member was down, and back;
- the replacement of all founders' disks, 14 at a time.

| e9b1d34, 3 cores per machine | `lossless` | `int8` | Secure aggregation |
|---|---|---|---|
| Rounds; merges recomputed | 167; 165 | 172; 170 | 156; 154 |
| Updates merged; bad ones refused | 4,780; 2,909 | 5,047; 2,829 | 4,438; 2,669 |
| Disk losses; reboots | 97; 59 | 97; 59 | 114; 54 |
| Of those, rollbacks without; with a reboot | 5; 1 | 4; 5 | 8; 5 |
| Starts from a checkpoint | 38 | 44 | 34 |
| Evaluations read back | 1,498 | 1,622 | 1,685 |
| Recoveries judged; most rounds until current | 231; 2 | 226; **4** | 226; 2 |
| Inclusion without; with a fault | 100%; 100% | 100%; 100% | 99.8%; 100% |
| Last answer without a majority (limit 16 s) | 10.4 s | 4.5 s | 4.3 s |
| Longest wait with a majority (limit 35 s) | 7.9 s | 9.1 s | 13.1 s |
| Commit gap: median; worst, across the reboot of all machines | 3.0 s; 60 s | 3.0 s; 65 s | 3.2 s; 56 s |
| Result | passed | failed: `slow_recovery`, `peer_error` | failed: `unrecorded_voter`, `peer_error` |

| Violation | Cause |
|---|---|
| `slow_recovery` | The product. After the first partition, the site with 10 Mbit/s took 15 s and four rounds. The entries took 3 s and the first model 5 s. It then fetched the next round's difference, which took 4 s and was outdated from the start. The other nine sites took under 4 s, and the same site 6 and 8 s in the other studies. The cause was not isolated. One holder was paused, and the second download ended about one failure timeout later: a manifest is requested from one holder at a time, and on a slow link a chunk request becomes overdue only after seconds. |
| `peer_error`, twice | The checker. A restarted agent sent SIGTERM before the peer had started, and the exit code was -15. `terminate` now takes only peers that answer. |
| `unrecorded_voter` | The checker. A restarted agent counted old entries as new rounds, and restored a snapshot 0.5 s after taking it. The peer was recovering and had no vote to lose. The scenario now waits until the site itself has voted through those rounds. |

The worst gaps are the documented stall: a decision after a reboot of all machines needs every member, and local faults kept one away for 40 s or more.

12bcb0e makes a catch-up skip intermediate differences once rounds overtake it. The run was repeated on it with the corrected scenarios, and the same seeds, schedule and limits.

| 12bcb0e, 3 cores per machine | `lossless` | `int8` | Secure aggregation |
|---|---|---|---|
| Rounds; merges recomputed | 185; 183 | 189; 187 | 166; 164 |
| Updates merged; bad ones refused | 5,494; 2,764 | 5,582; 3,424 | 4,766; 2,944 |
| Disk losses; reboots | 98; 65 | 114; 57 | 112; 56 |
| Of those, rollbacks without; with a reboot | 9; 4 | 6; 4 | 8; 7 |
| Starts from a checkpoint | 36 | 49 | 37 |
| Evaluations read back | 1,453 | 1,462 | 1,573 |
| Recoveries judged; most rounds until current | 240; 3 | 239; **4** | 236; 2 |
| Inclusion without; with a fault | 100%; 100% | 100%; 100% | 100%; 100% |
| Last answer without a majority (limit 16 s) | 5.0 s | 4.3 s | 7.4 s |
| Longest wait with a majority (limit 35 s) | 7.5 s | 7.4 s | 9.4 s |
| Commit gap: median; worst | 3.0 s; 33 s | 3.0 s; 26 s | 3.4 s; 27 s |
| Result | passed | failed: `slow_recovery` | passed |

The same site failed after the same partition, now with 12.6 s, so the differences were a wrong guess at the main cause. The seed paused the same holder during the catch-up, and the download ended 5.4 s after that pause began; in the first run it was 5.7 s. The failure timeout was about 5.5 s. So one silent holder probably holds up a download until its link times out, although about 35 others have the model. The candidates are `Downloader._fetch_manifest`, which waits for one holder, and `TransferScheduler._check_requests`, which calls a request overdue only after twice the time of a whole 1 MiB window at the measured rate. Neither was tested alone.

An earlier run with the same seeds and schedule, on acb019e, had one core per machine and failed in all three studies. Its 239 rounds and 232 recomputed merges broke no safety check, but the cores were saturated, and a peer's start took up to 50 s. Of the setup, only the cores were changed for the later runs.

| Violation | Cause |
|---|---|
| `slow_recovery` in 15 of 419 recoveries; one `final_state`, and a failed `verify` of that site | All were on the four machines where six peers and three agents shared the core. |
| `stall` of 40 s with secure aggregation | Ten consecutive members, two of them listed, were cut off as the list was decided. The three holders of a masked sum were consecutive members, which fits the leader's wait for offline holders. e289dc2 spreads them over the member order. |
| `peer_error`: a change "was never applied", 12 times | The checker expected changes on machines whose sites had left. Fixed. |
| `vacuous` | The disk replacement did not get past its first batch, and one study never had every member's approval to turn secure aggregation off. |

A rehearsal with 24 agents on five shared cores failed `stall` and `vacuous` too; peers took 30 s or more to start there. The attempt before this check, in which a machine lost its records, showed a defect of `check_merges`: after a round that it could not recompute, it used an older model as the base. It now skips and counts such rounds, and the run still fails `listed_update`.

### 1,000 peers with churn

Two runs on 20 machines used `lossless`, seed 1, 1M parameters and 15 s rounds. Each had 18 rounds, 50 joins, 50 leaves, kills, pauses, nine wipes and five or six reboots, but no power loss or rollback. Only three merges of each were recomputed. Both were analyzed with the new checks.

| Commit | Partition | Recoveries judged; most rounds until current | Worst commit gap | Result |
|---|---|---|---|---|
| da26112 | Six machines | 437; 1 | 31 s | passed |
| 12bcb0e | None | 120; 1 | 21 s | passed |

### One machine

| Commit | Every scenario, with | Seed | Rounds | Merges recomputed | Recoveries judged | Result |
|---|---|---|---|---|---|---|
| Just before 76f72bd | 5 peers, secure aggregation | 9201 | 156 | 136 | 55 | passed |
| acb019e | 7 peers, `int8` | 9202 | 146 | 137 | 53 | passed |
| e9b1d34 | 5 peers, `lossless` | 9301 | 155 | 136 | 53 | passed |
| e9b1d34 | 7 peers, secure aggregation | 9302 | 138 | 129 | 69 | passed |

These scripts first ran on earlier commits. All passed on e9b1d34, and the first three also on 12bcb0e:

| Script | Content |
|---|---|
| Reproductions | The 32 scripts that show faults of 805bf59 |
| Upgrade, twice | Five sites of 805bf59 with over 100 rounds and a pending proposal were upgraded in turn under training: once without and once with `confirm-disk`. Three trainers kept the old client. All disks were then replaced, and the study changed to `int8` and to secure aggregation, reverted to a round of format 1 and finished. Old entries, an old model and an old bundle were unchanged and verified. |
| The manual of 805bf59 | 58 commands and its PyTorch example, from `init` to a successor study; the upgrades ran its NumPy example. The systemd steps and `rsync` were left out. |
| Mishaps, with and without secure aggregation | A copy running beside its original; two swapped data directories; a deleted write-ahead log; files deleted under a running peer; all disks replaced and all sites rebooted while paused, and after the finish |

| Finding of their first run | Result |
|---|---|
| 0.1.0, started on an upgraded directory, took the ledger for corrupt, moved it aside and lost its votes. The manual promises a refusal. | 76f72bd raises the data directory's format to 2. |
| A peer whose `data/` was deleted while it ran stayed `catching_up`, counted as a voter and blamed its link. | acb019e makes it exit with the cause. |
| In a finished study a new disk never votes, so the documented wait never ended. Nothing was lost. | The manual gives another condition. |

## The release check of 0.3.0

A model that had written none of the product listed the promises again, extended the checker, and ran it three times on 40 machines and twice with 1,000 peers. It then also wrote the three fixes for promise 5, so those had no independent reader. No run found a fork, a lost entry, model or evaluation, or a wrong merge. **On the last commit, one of 1,491 recoveries still missed promise 5.** [catch-up.md](catch-up.md#the-tail-of-a-recovery-on-a-shared-link) has its reproduction and the later fixes.

### What the checker lacked

The promises of [0.2.0](#the-promises) remain. These were new or unchecked:

| Promise | Check |
|---|---|
| `Client` hands over the same bytes through shared memory, also while its peer fails | New: half of each site's rounds use `poll_task` and `Task.submit`, including stale, conflicting and non-finite updates. `vacuous` requires a transfer through a channel. |
| A task's weights are private, and their buffer is reused only after they are freed | New: they are hashed again after the next download, and then overwritten. Only a model of 4 MiB or more has such a buffer: one run of 5 peers with 24 MB and `int2` passed (043913c, seed 130820, 36 rounds). |
| A sum has no contributor or enough | New: idle trainers and `contribution`. It catches the planted `statistics_counted`. |
| A weight is the reported sample count, except after repeated updates | `listed_update` had come to accept any weight beside `reported_sample_count`. Restored. |
| A vote on a difference is durable | `model_durability` trusts `inspect`. New: after a power loss, `export` must give the entry's bytes. With 200 KB the full file follows at once, so hardly any round on separate machines depended on a difference; the `audit` scenario and the simulator cover that. |
| `int2` is the documented merge; each metric survives; `keep_best` keeps the best | `merge`, `lost_evaluation`, `pruned` and `final_copies`, for the first time on separate machines |
| An operator deletes `data/models/*` or the write-ahead log | New: `delete_models`, `delete_log` |

Not checked here: repeated updates and outliers by sample count; `require_*`; trainers' leases; `median` and `clipped_mean`; secure aggregation with several groups; wrong clocks; and what the check of 0.2.0 left out.

### 40 peers on 40 machines

Five studies ran at once on VMs of 4 cores, with 50,000 parameters, 3 s rounds, 10% stragglers and three outbound-only founders. The seeds were 130810 to 130813, and 92411, which had missed promise 5 in 0.2.0. Fourteen machines were 70 to 110 ms from the others, with 0.2% loss and 30 Mbit/s. One had 10 Mbit/s for all five of its peers, against three in 0.2.0; without a fault they used about two thirds of it. All three runs had the same seeds, limits and schedule of 590 s:

- all fourteen local scenarios, four joins and four leaves;
- partitions of 10, 16 and 10 machines, each with the slow one;
- power losses of 14 and of 26 machines, and of all 40 with an emulated reboot;
- a pause with a revert, two changes of retention, a change of the encoding and back, and four full disks;
- the replacement of all founders' disks, 14 at a time, which wipes the slow machine's five peers within seconds.

| Commit | Rounds; merges recomputed | Disk losses | Recoveries judged | Violations |
|---|---|---|---|---|
| 043913c | 695; 662 | 833 | 1,346 | `slow_recovery` twice; `vacuous` twice; `unrecorded_voter` once |
| 54bc500 with 136de90, and a count of packets at the slow site | 715; 683 | 846 | 1,432 | `slow_recovery` four times |
| 32b10f5 | 746; 714 | 839 | 1,491 | `slow_recovery` once |

| Violation | Cause |
|---|---|
| `slow_recovery`, always at the 10 Mbit/s site: after a partition (5, 4 and 5 rounds in the three runs), and after a wipe (4 in the first run; 4, 4 and 5 in the second) | The product; see [catch-up.md](catch-up.md#what-fills-a-slow-link-after-a-partition). |
| `vacuous`: not every founder was wiped | The checker. A machine that reached the replacement late waited for records that were already in the ledger. All machines now count from the same entry. |
| `unrecorded_voter` after a rollback | The checker. The site was cut off from the snapshot until 0.5 s before the rollback, was in no certificate meanwhile, and had only fetched entries. Its log was lost in a power loss, so this is an inference. The scenario now needs the site to be ready and voting in each of those rounds. |

| 32b10f5 | `lossless` | `int8` | `int2` | Secure aggregation | `int8`, seed 92411 |
|---|---|---|---|---|---|
| Rounds; merges recomputed | 150; 143 | 156; 152 | 144; 136 | 138; 135 | 158; 148 |
| Updates merged; of them without a changed matrix | 3,952; 553 | 4,257; 570 | 3,780; 427 | 3,681; 447 | 4,161; 524 |
| Updates through shared memory; bad ones refused | 2,750; 2,744 | 2,824; 3,230 | 2,613; 2,733 | 2,559; 2,659 | 3,015; 2,902 |
| Disk losses; reboots | 173; 61 | 169; 63 | 159; 63 | 167; 60 | 171; 59 |
| Metrics read back | 4,464 | 4,550 | 3,980 | 5,528 | 4,857 |
| Recoveries judged; most rounds until current | 292; 1 | 306; 2 | 290; 2 | 297; 1 | 306; **5** |
| Inclusion without; with a fault | 100.0%; 99.6% | 100.0%; 99.2% | 100.0%; 99.1% | 100.0%; 99.6% | 100.0%; 99.3% |
| Last answer without a majority (limit 16 s) | 3.4 s | 8.2 s | 3.5 s | 3.9 s | 3.9 s |
| Longest wait with a majority (limit 35 s) | 12.6 s | 12.7 s | 23.6 s | 10.2 s | 11.6 s |
| Commit gap: median; worst | 3.2 s; 40 s | 3.1 s; 35 s | 3.2 s; 24 s | 3.5 s; 37 s | 3.1 s; 37 s |
| Result | passed | passed | passed | passed | failed: `slow_recovery` |

In the remaining miss, the site had the entries after 1 s, but its first model only after 8 s and the next two after 14 and 15.5 s. Twice it became `ready` within 0.3 s after the others had committed the next round. Four other members were killed or paused during the first download, and the site's other four peers were current after 4 to 5 s and then fetched older models over the same link. The cause was not isolated. Two things to try: hedging a transfer's last requests sooner while the link queues, and a pause of a few rounds between a catch-up and the backfill.

### 1,000 peers with churn

40 VMs of 4 cores, 50 ms between 14 of them and the others, seed 130814, 1M parameters and 15 s rounds. Each run had 50 joins, 50 leaves, kills, pauses, wipes, reboots, rollbacks and a stop of 10% of the peers, but no partition or power loss. Every merge was recomputed.

| Commit | Encoding | Rounds | Kills and pauses; disk losses and reboots | Recoveries judged; most rounds until current | Inclusion | Commit gap: median; worst | Result |
|---|---|---|---|---|---|---|---|
| 043913c | `lossless` | 17 | 99; 30 | 146; 1 | 100% | 15 s; 41 s | passed |
| 32b10f5 | `int8` | 20 | 97; 29 | 145; 1 | 100% | 16 s; 19 s | passed |

### The tests that changed since 0.2.0

Every changed or removed test, simulator schedule, planted bug and checker rule was compared with c56d586. No planted bug of that commit is gone, and the schedules only gained faults and trainers.

| Had become weaker | Now |
|---|---|
| The checker accepted any weight beside `reported_sample_count` | Only a factor up to 12, after `repeated_update` |
| `test_damaged_files_lose_the_round_and_give_no_wrong_model` had four timeouts of 60 s instead of one | One |
| `test_framework_example` hashed its outputs with the product's reader | With `safetensors` |
| The naive model of retention, and two cases of `keep_best`, ran only in format 2 or earlier | Format 3 too; the naive model without `keep_best` |
| The ring had lost the first round's error with 64 and 160 sites, and the proof that replacements of a scale end | Both are back, for the new fitter |

`test_differences.py` now expects a difference at two of three peers instead of all three, which is what a commit guarantees. The planted bugs moved from `make test` to the slow tests.

Seed 13206 of the simulator failed `retention`. Two merges had produced the same bytes, and one site gave them two scores; the product took that of the later merge, and the invariant the evaluation of the earlier. The manual said neither. It now states the product's rule, which the invariant follows, and both planted bugs of `keep_best` are still caught. That change had no second reader.

## Review of the scenarios

A model that had not written be041f1 found two weaknesses in it. The rollback scenario skipped sites that had lost only one or two votes, and the restore scenario shared that condition without need. Now a rollback needs one committed round in which the site voted, and a restore has its earlier condition again. The disk replacement also trusted a leader's clock that ran ahead, and now takes the earlier of that time and the entry's first report. Three local runs of 60 s with rollbacks and restores passed afterwards; the 40-machine runs predate both changes.

Another model then read that change (8e90ff0) and the tests changed since daf7639, and found none that lets a fault pass. The guard test for corrupt replies now accepts a repeated request to any holder, and still catches both deleted digest checks.

## The second release check of 0.3.0

The data path, the transport, the failure detection and the catch-up changed after the first check. Another model that had written none of the product listed the promises again and repeated it on cc88097. No run found a fork, a lost entry, model or evaluation, or a wrong merge, and on separate machines every recovery kept promise 5. Two changes of the source followed: 3476ebf, which signs an approval again after a restore with an earlier clock, and the fix for [a quorum from buffered heartbeats](#a-quorum-from-buffered-heartbeats). The [repeat after them](#the-repeat-on-1719f40) was smaller.

### 40 peers on 40 machines

The links, limits and schedule were those of the [first check](#the-release-check-of-030), and one machine's clock ran two hours ahead for most of the run. The seeds were 140810 to 140813, and 92411. Seventeen VMs had 4 cores, among them all distant ones, and 23 had 3. There was one run.

| cc88097 | `lossless` | `int8` | `int2` | Secure aggregation | `int8`, seed 92411 |
|---|---|---|---|---|---|
| Rounds; merges recomputed | 155; 146 | 161; 155 | 150; 139 | 129; 121 | 167; 156 |
| Updates merged; of them without a changed matrix | 4,119; 476 | 4,281; 493 | 3,882; 477 | 3,470; 487 | 4,441; 589 |
| Updates through shared memory; bad ones refused | 2,939; 2,380 | 2,950; 3,201 | 2,845; 2,355 | 2,615; 2,128 | 3,114; 2,657 |
| Disk losses; reboots | 154; 64 | 186; 63 | 156; 63 | 159; 64 | 187; 57 |
| Metrics read back | 3,771 | 4,655 | 4,085 | 4,659 | 4,314 |
| Recoveries judged; most rounds until current | 299; 1 | 317; 2 | 283; 1 | 261; 2 | 326; 1 |
| Inclusion without; with a fault | 100.0%; 100.0% | 99.9%; 100.0% | 100.0%; 100.0% | 100.0%; 100.0% | 100.0%; 99.1% |
| Last answer without a majority (limit 16 s) | 5.7 s | 6.7 s | 3.4 s | 3.9 s | **14.9 s** |
| Longest wait with a majority (limit 35 s) | 16.6 s | 9.9 s | 11.8 s | 26.1 s | 8.8 s |
| Commit gap: median; worst | 3.2 s; 24 s | 3.1 s; 31 s | 3.2 s; 30 s | 4.0 s; 27 s | 3.1 s; 31 s |
| Result | passed | passed | passed | passed | passed |

In all, 69,458 reports were compared, 45,106 models hashed and 638 rounds found on a majority of the disks. The studies had 80 rollbacks, 40 changes of members and 163 starts from a checkpoint, and 16 rounds had the leader with the wrong clock. The site with 10 Mbit/s, which had missed promise 5 in every earlier run, now kept it. The wait of 26 s was a round in which the checker's trainers left two contributors while a partition cut off ten sites.

### A quorum from buffered heartbeats

The 14.9 s in that table passed, but every other study's figure was under 7 s. The minority had reported `no_quorum` after 5 s. Then one of its peers resumed from a pause that had begun before the partition. It read the majority's heartbeats from its sockets, and its status told the others that it had a quorum. For 1.3 s, ten peers were `ready`, and three of them took updates. Nothing was committed, but two seconds later the same event would have failed `minority_answer`.

With five local peers, that happened in 3 of 4 trials on cc88097 and lasted 4.7 s. It happened in none of 4 on c56d586, and none of 3 on 32b10f5. There the overdue tick probably closed the silent links before the event loop read them; the native thread reads them first.

| Attempt | Result |
|---|---|
| Close the links and expire the peers in a tick that is three failure timeouts late | 8 of 8 trials passed. A pause that begins inside a tick makes no tick late, so this has a gap. |
| The same after three failure timeouts without a step | `test_heartbeats_buffered_during_a_long_pause_give_no_quorum` passed 12 of 12 times, and failed 4 of 5 times on cc88097. |

The test's first draft also required that the resumed peer's very first answer is not `ready`, and with the first attempt it failed 3 of 15 times. That answer can precede the peer's next step, so the test now watches the other peer throughout and the resumed one at the end. The fix is 1719f40.

### 1,000 peers with churn

The setup was that of the first check, with seed 140814 and `int8`, but on these VMs: 137 cores instead of 160.

| Commit | Rounds; merges recomputed | Kills and pauses; disk losses and reboots | Recoveries judged; most rounds until current | Commit gap: median; worst | Result |
|---|---|---|---|---|---|
| cc88097 | 9; 9 | 88; 21 | 121; 1 | 30 s; 87 s | passed |

**This run proves less than the earlier ones, and was twice as slow.** The machines were saturated: the analysis inferred 131 pauses of a machine from gaps in the histories, against none on 32b10f5, and those excuse their sites. Only 979 updates were timely, against 13,110, and up to half of the sites missed a deadline. In the round of 87 s, the leader and two further candidates were killed or paused, and the stop of 10% of the peers began. The run was not repeated, so the fewer cores were not separated from the change of the code. With the same load on 100 local peers, in two alternating runs each, a peer took 0.52 and 0.51 s of CPU per round on 32b10f5, and 0.54 and 0.52 s on cc88097. That points to the machines, but says nothing about costs that grow with the members.

### The repeat on 1719f40

The budget allowed two studies and 400 s, on 36 VMs of 1 core and four of 2, with the same links, seeds and limits. The slow link thus carried two peers instead of five. The schedule had two partitions, power losses of 14 and of all 40 machines, and the same local scenarios and changes, but no full disk or wrong clock. One machine was paused 4 s before the first partition, and resumed 23 s into it on the minority's side.

| 1719f40 | Secure aggregation | `int8`, seed 92411 |
|---|---|---|
| Rounds; merges recomputed | 99; 92 | 110; 98 |
| Updates merged; of them without a changed matrix | 2,544; 332 | 2,748; 321 |
| Updates through shared memory; bad ones refused | 1,946; 1,728 | 2,059; 1,758 |
| Disk losses; reboots | 116; 56 | 116; 56 |
| Metrics read back | 2,961 | 2,580 |
| Recoveries judged; most rounds until current | 199; 2 | 225; 3 |
| Inclusion without; with a fault | 100.0%; 100.0% | 100.0%; 100.0% |
| Last answer without a majority (limit 16 s) | 4.5 s | 4.2 s |
| Longest wait with a majority (limit 35 s) | 10.8 s | 9.5 s |
| Commit gap: median; worst | 3.6 s; 21 s | 3.2 s; 25 s |
| Result | passed | passed |

The minority no longer answered after that resume. The longest recovery took three rounds, which is the limit.

### An operator's mistakes

A script that is not in the repository ran five sites with a model of 12 MB, whose trainers used `Client`. After each mistake it required a merge of all five sites, and at the end equal ledgers, a passing `verify`, and the reference merge's hash for every round.

| Area | Mistakes |
|---|---|
| Processes | SIGTERM and SIGINT at random times, also twice and to all peers at once, with exit code 0; killed trainers; all peers paused for 12 s; ten restarts of a neighbor, with the descriptors, threads and memory compared |
| Disks | A `tar` backup of a running peer, restored over its directory and in place of it; a copy running beside its original; two swapped data directories; models and sockets deleted and files truncated under a running peer; a disk with 0, 5, 14 and 30 MiB free, with a restart |
| Machines | Clocks 2 hours ahead and 10 years behind; peers without the native modules among the others; no free file descriptor; a changed address; 300 stray connections to the peer's port |

All 15 passed on cc88097 with `lossless`, `int8`, secure aggregation, and `int2` with `close_early` and an interval of 600 s, in which a missed wake-up would stall: 499 merges were recomputed. Five earlier runs on 9512e2e and ddc4e8e passed too. One of them logged a traceback of aiohttp while its peer stopped. libfaketime makes `time.sleep` fail with `EINVAL`, which the peers logged and retried; that is no fault of the product.

### One machine

| Commit | Every scenario, with | Seed | Rounds; merges recomputed | Recoveries judged | Result |
|---|---|---|---|---|---|
| 9512e2e | 5 peers; 7 with secure aggregation; 7 with `int8` in groups | 140801 to 140803 | 433; 371 | 189 | passed |
| 9512e2e | 5 peers, 12 MB | 140804 | 142; 108 | 55 | passed |
| ddc4e8e | 20 peers, secure aggregation in four groups, `int2` | 140805 | 142; 129 | 205 | failed: `inclusion` |
| f8b6c79 | 7 peers, secure aggregation, outbound-only sites | 11 | 183; 163 | | failed: `slow_recovery`, `final_state`, `peer_error` |
| e984c04 | The same | 11 | 131; 116 | 66 | passed |
| cc88097 | 5 peers, 12 MB; 7 with `int8`, 6 MB | 140821, 140822 | 302; 262 | 148 | passed |
| cc88097 | The 20 peers in four groups | 140805 | 146; 133 | 203 | passed |
| 1719f40 | 5 peers; 7 with secure aggregation | 140831, 140833 | 295; 246 | 118 | passed |
| 1719f40 | 40 peers, `int8` | 140832 | 149; 119 | 500 | passed |
| 330a836 | 5 peers | 150901 | 166; 138 | 49 | passed |
| 330a836 | 12 peers, `int8` | 150902 | 151; 137 | 119 | passed |
| 330a836 | 9 peers, `int2` | 150903 | 144; 131 | 76 | passed |
| 330a836 | 7 peers, secure aggregation | 150904 | 137; 124 | 73 | passed |
| 330a836 | 40 peers, 3 s rounds, `keep_last=6` | 150905 | 153; 131 | 432 | passed |
| d2b9e61 | 5 peers | 150907 | 147; 128 | 56 | passed |
| d2b9e61 | 6 peers, `max_group_size=3` | 150906 | 167; 146 | 63 | passed |

| Failure | Cause and change |
|---|---|
| `inclusion` was just under 90% | The checker did not know that each group's masked sum needs three contributors. affad6e exempts a site that was excluded as `too_few_updates` while its group had too few timely ones, and the same history then has 99.9%. |
| A wiped outbound-only site never came back | All founders with an address had left, so it had nobody to dial. It needs `seeds`, but its warning suggested a successor study. Since e984c04 the warning and the manual name `seeds`, and the checker sets them in exactly that case. The site still cannot recover by itself. |

A second model read both changes of the checker. On 1719f40, the simulator's seeds 14000 to 14599 broke no promise, but four failed `missed_wake_up`: a sleeping peer probed its disk only with its next heartbeat. 330a836 adds that deadline, and all 600 then passed.

A model that had written none of the code then started the five runs on 330a836 at once, and repeated none. Every recovery took at most one round. The last answer without a majority came 8.4 s after the cut with 40 peers, and at most 4.3 s in the others. Those runs missed [a lost score with small groups](scores.md#lost-metrics), which the test suite's run of the checker found and d2b9e61 fixes. Neither commit was checked on separate machines.

| Script, on 9512e2e and on cc88097 | Result |
|---|---|
| The 48 reproductions of faults of c56d586 | 46 passed. One shows that a member can solve for updates that consist of signs, a documented limit. One calls functions that have changed; ported to the new ones, 0 of its 39 rounds took a second scale. |
| Upgrades of five sites in turn under training: from 805bf59, and from c56d586 with `lossless`, `int8` and secure aggregation | All passed. The old entries, model, bundle and pending proposal were unchanged. |
| The tests of the manuals and examples of 805bf59 and c56d586 | 4 of 4, and 7 of 8. The eighth takes the SHA-256 of a LoRA file, a break that the changelog declares. |

Not checked here: what secure aggregation hides; repeated updates; outliers by sample count; `require_*`; `median`; hung and slow disks; HTTP proxies; containers; and a power loss on separate machines with a model of several MB. The test suite covers all but the last.
