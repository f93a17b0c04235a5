# Several groups at full size, and the worst rounds of 1,000 peers

## Problem

On 128 machines, 800 MB committed after 9.7 s with `int8` and 15.9 s with `lossless`, against 5.6 and 10.8 s on 40. With 1,000 peers, ten killed sites left the list in three batches, and that round took 20.4 s.

Every figure below is from one run, on virtual machines whose processors differ by up to a factor of 2 and also run the network's tunnels. The runs did not alternate. Every run's checks of the models passed.

## The leader predicts the list

Each peer used to predict the list from its group's announcements, which works only with one group.

| Option | Verdict |
|---|---|
| Each group sums early by itself | Not built. The combiners need every group's list, so the gather would still wait for the seal. With 10% stragglers no group is ever complete. |
| The leader seals early and reopens | Not built. An unsigned update cannot be sealed, and each list has 1,000 whole headers. |
| The directive has a predicted list of IDs and sample counts | Chosen, for any number of groups. It costs one group a further hop. |

The leader also predicts once the sites' margin before the deadline begins, up to 2 s early. That is the whole gain in the quiet rounds of 1,000 peers: the merge itself still takes about 4 s of saturated processors. A straggler that arrives in the margin costs up to one gather, so a leader predicts at most twice.

### The contribution rule

The previous prediction ignored the rule: it merged a single trained update among unchanged ones, and every member gathered that model.

| Guard | Verdict |
|---|---|
| The signed updates satisfy the rule by themselves | Not enough. Unchanged updates sign first and satisfy it, and a diverged unsigned update makes all others negligible. |
| ...and a site withholds its chunks past a distance | Not built. The limit is unknown in a first round, and a wrong one delays the upload. |
| ...and each reply carries the update's distance so far; an owner pauses at `max_distance_ratio` times that of the `min_updates`-th largest signed update | Chosen. A wrong pause ends with the seal. |

Two predicted lists, or one and the sealed list, can differ by one update, like two sealed lists. Only secure aggregation protects such a difference, and it predicts nothing.

## 800 MB on 128 machines

Commit d9f16fc, 4 cores, 1 Gbit/s, 50 ms, inclusion 100%: `close_round --parameters 200000000 --rounds 3 --hosts ...`. The commit also has the shared-memory hand-over and other changes to the data path, so the gain over c56d586 is not that of this entry alone.

| Encoding | Commit: first round; later ones | Target | Last adoption, later rounds | Slowest submission, later rounds |
|---|---|---|---|---|
| `lossless` | 11.7; 10.8, 12.4 | 11 | 13.0, 16.0 | 2.5, 3.6 |
| `int8` | 6.6; 5.7, 5.5 | 5.3 | 7.6, 7.2 | 2.1, 1.9 |
| `int2` | 4.2; 6.0, 5.8 | 3 | 6.8, 7.2 | 2.9, 2.9 |
| Secure | 18.5; 14.8, 15.5 | 9 | 17.0, 18.9 | 4.0, 5.3 |

- **Both levels overlap.** With `int8`, the last owner had its merged chunks 0.25 to 0.4 s after the last owner had its sums.
- **Slow owners.** A machine whose last submission was slow gets no chunks, as with one group, if the round closes early. A member without chunks relays last, and a chunk is combined in its own column if most groups still own it there. These were not measured separately.
- **`int2` waited for the reduce.** A tenth of the owners finished 1.5 to 2.5 s after their last input, although the arithmetic takes 0.1 s. A job's size was computed from unencoded bytes, so each of 48 chunks was a job of its own that competed with the gather. A job now takes about ten. This was not measured on machines.
- **Wrong guess:** that a slow submission identifies those owners. Moving the chunks of a site that had streamed 1.6 times as long as the median gave 5.9 and 5.2 s, and was not committed. It was a second source of delays in `SlowMemberHandler.review_collection`.
- **Secure rounds** wait for the slowest machine twice. Its upload starts after its submission, and ended 3 s after the median one in one round. The decision came 6.6 to 7.2 s after the seal, and the commit 3.4 s later. Nothing here changes that.
- In three rounds, an owner's chunks moved 3 to 6 s after the seal, and the last sums came 0.5 to 1.6 s after that. Whether those moves gained anything is unknown.

Partial sums are float64, which is 37 MB in each direction beside 52 MB of `int2` codes. Smaller sums would change the merged bytes, and were not tried.

## 1,000 peers on 20 machines

8 cores, 50 ms, 20 MB, without churn: `close_round --peers 1000 --interval 40 --sample-counts equal --stragglers 0.1 --rounds 6 --fault 3:kill:1% --fault 5:pause:30% --fault-delay-seconds 3`. The second column is from the same machines, with the changes up to 27acaf6 and the sleeping followers.

| Round | Commit on 6ec9107 | After | Busiest peer's M sent: before; after |
|---|---|---|---|
| First | 4.5 | 4.1 | 2.5; 2.5, without the start of the probes |
| Quiet | 3.7 | 2.2 | 2.2; 2.2 |
| Ten sites killed | 16.8 | 7.1 | 6.5; 2.4 |
| Their return | 3.8 | 2.6 | 2.2; 2.3 |
| 30% paused | 13.3 | **16.0** | 5.8; 5.9 |
| Their return | 4.1 | 2.9 | 5.0; **7.5** |

| Cause | Change | Evidence |
|---|---|---|
| A killed member's neighbors expired it before it became silent, and so never reported it. The leader needed a whole timeout for every member that was not its neighbor. | The group reports closed links, and a majority's reports suffice | The ten kills. In the simulator, with heartbeats of 2.5 s, one kill costs 0.7 s and six cost 1.6 s. |
| Each batch of failures restarted the merge, and froze the list for 2.5 s | The leader waits up to a heartbeat while further members are reported | One new list for six failures in the simulator |
| Partial sums waited for a timeout at a silent relay, and both relays of a pair may fail | A silent neighbor stops relaying, its calls are repeated, and without a timely relay the caller dials | Power loss in the simulator: from 12.1 s for one member and 11.7 for six, to 5.8 and 6.0 |
| The first peers to start answered 4.7 M of probes | A peer answers 2 M per round | 2.2 M, beside 1.5 M of chunks |
| Returning members all fetched their entries from the leader | They wait a heartbeat for a neighbor | Simulator only. It was not the cause of the 5 M. |

Two changes followed the second run, and were **not measured on machines**:

- The 30% left the list in five batches, up to 10 s after the deadline. The leader's own silence timer is the likely cause, because it has the most lag and its relayed heartbeats have long gaps. Two missed heartbeats and a majority's reports now suffice.
- A leader dialed every failed member, because its heartbeats had no route. One had 319 links after their return, and each link gets its own copy of every list, which would explain the 7.5 M. Above 256 members it no longer dials those that their group does not hear.

A silent failure then needed two heartbeats, 5 s, and the new merge 3 to 5 s. That looked like a floor of 10 s, but [was not](#why-failures-were-found-in-batches).

## Moving chunks on one machine

With 1,000 peers on one machine, a second round on ce9a27c took 51 s: the last sum came 33 s after the seal, and the median peer sent 1.69 M instead of 1.33. With 100 peers on 2 cores, the leader moved lagging owners' chunks 3.2 s after the seal in both rounds, and the last sums came 8 and 14 s after that. Peers on one machine have no link rates, so a move appeared to cost nothing. A predicted merge probably makes such lags more frequent, because the gather competes with the last submissions.

Above 128 such peers, only an owner that has failed or lacks the base model now loses its chunks. That removes the late sums with 250 peers on 8 cores ([slow-second-round.md](slow-second-round.md)). The first suspect, the rule for slow machines, does not apply without link rates.

## 1,000 peers with the later fixes

One run of 32b10f5's source on 20 other machines, with the command in docs/performance.md; all checks passed. Against 27acaf6, ten kills took 5.1 instead of 7.1 s, and 30% paused 14.5 instead of 16.0 s, which still misses 10. After that pause the busiest peer sent at most 3.1 model sizes instead of 7.5. The quiet round took 2.7 instead of 2.2 s, and the first 6.1 instead of 4.1. The machines differ, so a difference of this size may be noise.

## Why failures were found in batches

A silence took two heartbeats of 2.5 s, doubled each sender's longest recent gap, and added three times the observer's lag. That differs for every pair of peers, by up to 5 s. The leader also waited until the member's relayed heartbeat was overdue. Most members have no link to the leader, so they found its death by that silence too, and its successor was the next member, on the same machine.

| Change | Why not the alternative |
|---|---|
| Around the deadline, peers ping their quiet links, and an unanswered ping is a silence after about 2 s (`protocol/pings.py`) | Faster heartbeats would cost CPU throughout the interval |
| A group's majority suffices for the leader | |
| A confirmed failure of the leader is flooded with the counter of its last heartbeat, so that a later one refutes it | Asking one's own relay fails when that relay shared the leader's machine |
| The successor is on another host | |
| A message whose relays are all late starts a dial, and a link change during a failure gets a tick four times sooner | |
| The leader waits for further reports only after a confirmed failure, and its frozen list no longer holds back the exclusion of an owner | |

Virtual seconds from the fault to the commit, with 32 members in four groups and heartbeats of 2.5 s (`tests/simulator/test_simultaneous_failures.py`):

| Fault | Before | Pings to the group, flooding | Pings to all links, dials past late relays | Earlier ticks |
|---|---|---|---|---|
| One member loses power | 5.8 | 5.3 | 2.1 | 2.1 |
| Six do | 6.0 | 5.8 | 3.0; 3.8 on a later commit | 2.8 |
| The leader is killed | 3.6 | 0.8 | 0.8 | 0.8 |
| ...with five others | 10.8 | 1.2 | 1.2 | 1.0 |
| The leader loses power | 5.1 | 2.1 | 2.3 | 2.3 |
| ...with five others | 15.8 | 10.6 | 2.8 | 2.6 |

- **Wrong guess:** that pinging the group is enough. The failure was then found after 2.1 s, but partial sums waited for dead relays in the columns.
- **Small studies ping too.** An outage lengthens a member's tolerated gap, so three pauses in a row cost 2.0, 3.0 and 3.7 s. They now cost 2.0, 2.3 and 2.2 s. Timeouts from the longest or the median round trip of the pings had the same defect, because a paused peer answers in the end.
- Pings took about 3% of an overloaded peer's profile. Peers whose links are all on loopback send none.

On machines, one run of 55c9038 with 300 peers on 6 machines of 8 cores, 50 ms, 20 MB and heartbeats forced to 2.5 s: `close_round --peers 300 --interval 40 --sample-counts equal --stragglers 0.1 --churn 3 --rounds 5 --fault 3:kill:leader-host --fault 5:pause:30% --fault-delay-seconds 3`. There is no run of the earlier code at this size. The checks passed, inclusion was 100%, and no peer sent more than 3.6 M.

| First | Second | The leader's machine is killed | Its sites return | 30% pause |
|---|---|---|---|---|
| 1.8 | 3.4 | 6.6 | 1.6 | 6.7 |

All 90 paused members left the list together, 2.7 s after the deadline. While the 50 killed ones returned, the leader sent 60 plans, so with several groups it now changes the weights once per heartbeat at most.

### 1,000 peers on only 8 machines

592ea01 with 6 MB and `--churn 5` saturated the machines. The first two rounds committed after 28 and 35 s with an inclusion of 99.2 and 99.4%, and the run was stopped before its checks. Half of the members had lower weights, from noisy probes, and drops of slow uploads restarted the merge up to twice. With faults in consecutive rounds, the benchmark injected a part of the second fault about 25 s late, probably because some hosts waited for another's restarted sites.

| Tried | Result |
|---|---|
| A drop waits ten times the leader's lag longer | Kept, but its gain was not measured. A first round of 264 peers on 3 machines still dropped one update. |
| The members on one host get its best link rate (ce3c7fa) | Reverted. 264 peers on 3 machines took 7.6, 3.6 and 4.4 s with it and the longer wait, and 3.2, 6.0 and 2.9 s without both. In the first round, two whole hosts lost their full weight. |

## An owner that fails after its upload

Only the owner itself had its share of its own update. So its failure removed the update, which changed every merged chunk.

| Option | Verdict |
|---|---|
| Its heirs pull that share in advance (`protocol/input_backups.py`) | Chosen for groups of at least 16 owners. It adds 2.5% to an upload with 40. It does not cover two failures in one group, or one that is found before the seal. |
| Heirs also keep the lossless merged chunks that they may inherit | Chosen. In the simulator, the sites upload only the chunks that the owner had not served. |
| Owners pass the slow sites' chunks on to their heirs | Not built. It is what uneven links would need, see below. |

Commit seconds for 800 MB on 12 machines of 4 cores, 1 Gbit/s and 50 ms, with the threshold lowered to 8 owners. The source is between 79e7277 and 683cf50, and each cell is one round.

| Encoding; time of the fault | Quiet | Owner paused | Leader paused |
|---|---|---|---|
| `lossless` without backups; 6.5 s | 8.5 | 13.6, without its update | |
| `lossless`; 6.5 s | 8.7 | 10.2 | 10.3 |
| `int2`; 0.9 s | 2.3 | 4.3 | 4.9, before it had signed |
| `int2`; 1.5 s | 2.4 | 2.6 | 4.2 when killed |
| Secure, which has no backups; 4.5 s | 7.3 | 7.5 | 11.6, without its update |

Both `int2` runs ended before their checks, one at a short timeout and one for lack of `nft`. A checked run with 18 peers, 40 MB and links of 20 Mbit/s on one machine took 2.5 s in a quiet round, 4.3 with a paused owner, 4.1 with a cut-off leader and 3.2 with a killed owner, and merged every update.

**Uneven links miss the target of 3 s with `lossless`.** A site at 30 Mbit/s needs 5.8 s to upload a failed owner's chunks again. With workload E at a tenth of its bytes and rates, on one overloaded machine, an owner that paused 3.5 s before the deadline raised the commit from 9.1 to 17.9 s. The same upload would take 2.4 s with `int8` and 0.6 s with `int2`; those were not run.

## The slow owner of `int2`

The later `int2` rounds on 128 machines were slower than the first because one machine needed 2.9 s for its submission instead of 1.3, and then 2.5 s for its reduce. The likely cause is that its threads waited for the GIL behind TLS and the gather. With native connections and batches, the last of 12 owners ends its reduce at most 0.4 s after the last input. With 96 peers of 100 MB in four groups on those machines, the rounds took 2.6, 2.2 and 2.2 s, and the last combined chunk came 0.2 to 0.7 s after the seal.

**Tried and removed:** the gather waits while the reduce has a backlog (bda996a). With one of 12 peers limited to one core, rounds took 2.7 and 2.7 s with it, and 2.7 and 2.8 s without. They ended at most 0.9 s after that peer's submission, which is what such a round waits for. Without a slow peer they took 2.3 s with it, and 2.2 to 2.5 s without.

## Needless moves and drops

A move's cost counted only bytes, but a moved chunk also waits for about ten event loops. The cost now includes ten times the leader's lag. With 48 peers on 2 cores, four rounds had three moves before and none after; their times did not differ (7.6 to 10.5 s, and 7.2 to 10.5 s).

A leader on a slow link took a healthy site's upload for the slow one in 5 of 30 simulated runs with groups of two. It now drops no other site while it is reported as delayed, which leaves 2 of 30.
