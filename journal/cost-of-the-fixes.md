# What the fixes of 0.4.0 cost a round

68fd13f and ea6a316 ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores: `python -m benchmarks.close_round --rounds 6`, which has 40 sites and 20 MB on loopback. The last row has 5 sites and 3 rounds. Each commit time is one run's median in seconds. Inclusion was 100%.

| Encoding | Commit, 68fd13f | Commit, ea6a316 | CPU seconds per peer, 68fd13f | CPU seconds per peer, ea6a316 |
|---|---|---|---|---|
| `lossless` | 0.64, 0.74, 0.72 | 0.71, 0.77, 0.78 | 0.43, 0.40, 0.41 | 0.45, 0.44, 0.44 |
| `int8` | 0.42, 0.50, 0.45 | 0.51, 0.53, 0.54 | 0.35, 0.35, 0.36 | 0.42, 0.41, 0.43 |
| `int2` | 0.50, 0.40, 0.40 | 0.54, 0.55, 0.57 | 0.36, 0.31, 0.31 | 0.41, 0.41, 0.44 |
| Secure | 0.78, 0.71, 0.72 | 0.90, 0.87, 0.92 | 0.65, 0.59, 0.62 | 0.72, 0.73, 0.74 |
| `lossless`, 800 MB | 4.38, 4.34, 4.26 | 4.45, 4.57, 4.69 | 10.2, 10.2, 10.1 | 10.4, 10.3, 10.1 |

By the medians, the fixes add 0.04 to 0.18 s to a commit of 20 MB, and 0.24 s at 800 MB. An earlier series with 721f20f gave 0.04 to 0.16 s, and 0.54 s.

4553c09 ran in the same way. It also computes digests and a test for weight decay for each matrix.

| Encoding | Commit, 68fd13f | Commit, 4553c09 | CPU seconds per peer, 68fd13f | CPU seconds per peer, 4553c09 |
|---|---|---|---|---|
| `lossless` | 0.67, 0.73, 0.74 | 0.74, 0.81, 0.80 | 0.44, 0.42, 0.41 | 0.48, 0.46, 0.46 |
| `int8` | 0.43, 0.45, 0.44 | 0.56, 0.52, 0.55 | 0.36, 0.36, 0.35 | 0.44, 0.43, 0.43 |
| `int2` | 0.41, 0.41, 0.39 | 0.58, 0.54, 0.54 | 0.33, 0.32, 0.31 | 0.44, 0.42, 0.41 |
| Secure | 0.74, 0.65, 0.72 | 0.94, 0.93, 0.94 | 0.65, 0.57, 0.60 | 0.75, 0.72, 0.73 |

By the medians, that is 0.07 to 0.22 s more than 68fd13f.

## 1,000 peers

68fd13f and cdfb420 ran in the same way, with `--peers 1000 --parameters 1000000 --rounds 3 --compression int8`. The peers saturate the 32 cores, so the times follow their CPU use. Inclusion was 100%. The host was contended in the first run of 68fd13f.

| Median of rounds 2 and 3, in seconds | 68fd13f | cdfb420 |
|---|---|---|
| Commit | 11.0, 8.5, 8.9 | 15.9, 15.4, 20.0 |
| Last adoption | 14.8, 11.6, 12.1 | 21.3, 20.5, 23.7 |
| CPU time of the median peer | 0.48, 0.39, 0.41 | 0.68, 0.66, 0.75 |

The commit takes 1.8 times as long. No profile shows which fixes cause that.

## Approvals, joins and removals with many peers

68fd13f and 45f23dd ran alternately, once for each size, on one otherwise idle virtual machine with 32 cores. The founders ran under `cluster up`, with 20,000 parameters, `round_interval_seconds = 20` and `close_early = false`, and each submitted an update in every round through `Client`. After round 1, one site ran `study set retention.keep_last=3`, then proposed 50 running sites as members, and then their removal. `cluster approve --all` followed each step. A step began once the previous one was applied and its command had returned. The cells are the command's seconds, and the entries from its start up to the one that completed the step.

| Founders | Step | 68fd13f | 45f23dd |
|---|---|---|---|
| 500 | Setting | 1 s, 1 entry | 63 s, 3 entries |
| 500 | 50 joins | 2 s, 1 entry | 61 s, 3 entries |
| 500 | 50 removals | 4 s, 1 entry | Over 75 s, 3 entries |
| 950 | Setting | 5 s, 1 entry | **Not applied** after 220 s and 10 entries, when the run was ended |
| 950 | 50 joins | 24 s, 2 entries | Not reached |
| 950 | 50 removals | 38 s, 1 entry | Not reached |

Each command that returned had every site's approval. The first site answered no request with an error, and the most frequent warnings in the logs named no oversized frame or entry. With 45f23dd, one entry applied all 50 joins and one all 50 removals; the latter came 35 s after its predecessor. Rounds went on during the approvals: each merged all founders' updates, except one with 499 of 500.

The likely cause, from the code and not from a profile: a site's first approval after its start calls a majority and 32 more members three times, to read its reservation, to store a new one and to store the record (`peer/own_records.py`, `peer/record_quorum.py`). Later approvals need only the last call. Each member writes each record durably. That is linear for one site, but quadratic for a machine that runs them all, and the cores were scarce: 45f23dd used 26 and 29 on average, and 68fd13f 18 and 27. One `study set` took under 1 s with 500 peers and 4 s with 950. Peers on separate machines were not measured.

A second run of 45f23dd with 950 founders counted the approvers at the first site after each entry. They rose at every entry, to 150 after 276 s, while each round merged all 950 updates. At that rate, the majority of 476 takes about 15 minutes; no run went that far. The rate is also close to that of the command's 16 threads if every request lasts until its timeout of 30 s, so the command may report most sites as failed although their approvals count.

With 256 idle founders, counted calls confirmed the three passes. A first `cluster approve --all` took 193 and 205 CPU seconds in two runs, and a second one with a single pass 245 and 272, so removing the reservation's passes is unlikely to be enough. A sampled peer was mostly in SQLite's writes.

One attempt failed. `collect_reports` neither timed out nor called further members while replies were still arriving. With 950 founders, all three runs were ended after 290 s, including the start, without the command having returned. The three runs of 68fd13f took 105 to 198 s in all. Their output did not show whether the change was applied, and the attempt is not in the code.

### Without training

`python -m experiments.approval_time 950 50` has the same three steps in a study without updates, so the approvals get all cores. 68fd13f and b39b260 ran alternately, three times each. Each run of b39b260 had another thread count in `cluster approve`, as a second attempt at a fix, and was ended after 420 s. The cells are the command's seconds, and the sites that it reported as approving.

| Step | 68fd13f | b39b260, 4 threads | 16 threads | 128 threads |
|---|---|---|---|---|
| Setting | 7 and 8 s, 950 | 294 s, 950 | 171 s, 950 | 110 s, 914 |
| 50 joins | 8 and 9 s, 950 | Ended | 150 s, 937 | 199 s, 295 |
| 50 removals | 10 to 11 s, 950 | Not reached | Ended | Not reached |

With 16 threads, the setting took one entry and the joins two, and both were applied when the command returned. More threads only cause timeouts, so the count stays 16. The output of 68fd13f's third run kept only its removals, which were still listed as pending 120 s after their approval.

The time is the price of an approval that a majority has stored before it is acknowledged: 68fd13f acknowledged it with one copy.
