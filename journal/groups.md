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

A silent failure needs two heartbeats, 5 s, and the new merge 3 to 5 s. So 10 s is about the floor for a pause or a power loss at the deadline.

## Moving chunks on one machine

With 1,000 peers on one machine, a second round on ce9a27c took 51 s: the last sum came 33 s after the seal, and the median peer sent 1.69 M instead of 1.33. With 100 peers on 2 cores, the leader moved lagging owners' chunks 3.2 s after the seal in both rounds, and the last sums came 8 and 14 s after that. Peers on one machine have no link rates, so a move appeared to cost nothing. A predicted merge probably makes such lags more frequent, because the gather competes with the last submissions.

Above 128 such peers, only an owner that has failed or lacks the base model now loses its chunks. That removes the late sums with 250 peers on 8 cores ([slow-second-round.md](slow-second-round.md)). The first suspect, the rule for slow machines, does not apply without link rates.

## 1,000 peers with the later fixes

One run of 32b10f5's source on 20 other machines, with the command in docs/performance.md; all checks passed. Against 27acaf6, ten kills took 5.1 instead of 7.1 s, and 30% paused 14.5 instead of 16.0 s, which still misses 10. After that pause the busiest peer sent at most 3.1 model sizes instead of 7.5. The quiet round took 2.7 instead of 2.2 s, and the first 6.1 instead of 4.1. The machines differ, so a difference of this size may be noise.
