# Sixteen equal sites

## Problem

16 sites with links of 100 Mbit/s and 20 MB in `int8` reached their last adoption after 1.05 to 1.22 s. The target is 0.85 s, and PCCL takes 0.88 s without TLS, disks or a ledger. A kill added up to 0.6 s, where the target is 0.3.

All runs used `benchmarks.close_round` with debug logs, on 18 of 32 AMD EPYC cores. **The machine was shared**, with load averages of 13 to 110. Times are seconds after the last submit call began.

## Where a round's time goes

Medians of seven steady rounds of one run:

| Phase | Half of the sites | 90% | Last |
|---|--:|--:|--:|
| Submitted | 0.11 | 0.12 | 0.13 |
| Uploaded | 0.48 | 0.53 | 0.53 |
| Reduced | 0.53 | 0.65 | 0.70 |
| Gathered | 0.90 | 0.95 | 0.97 |
| Committed | 0.94 | 0.95 | 0.96 |
| Adopted | 0.98 | | 1.00 |

`--sample-activity` samples every 0.5 s, which is too coarse for this round. So a script read the sites' interface counters every 4 ms, in three rounds of another run. A full link shows 95.6% of its rate there. The mean uplink carried 18 to 53% in the first 25 ms, about 90% until 0.1 s, and 94% until 0.8 s. It was below half from 0.88 s on.

| Part | Seconds | The links are |
|---|--:|---|
| The median site's bytes, 10.1 MB in each direction | 0.84 | Full. The busiest site needs 0.86. |
| The announcement, the first requests and the first encoded chunks | 0.02 | Idle |
| Gaps until the median gather, and its last decoding and hash | 0.04 | Partly idle |
| The sync, the proposal and the votes of a majority | 0.04 | Idle, except at the last receivers |
| The last trainer copies, verifies and reads the model | 0.06 | Idle |
| Last adoption | 1.00 | |

The last gatherers are sites whose downlinks were partly idle in the first 0.2 s, and which cannot make up for that on a full link. The machine's cores were 35% busy, and its disk 4%.

**Wrong guess: one large idle period.** The round takes 1.19 times its bytes, and no other part exceeds 0.06 s. The earlier 1.05 to 1.22 s did not recur in most runs, on the old commit either.

| Attempt, one run of seven steady rounds each | Commit | Last adoption (worst) | Verdict |
|---|--:|--:|---|
| None | 0.95 | 1.00 (1.06) | |
| A pace of up to 1.05 capacities instead of 1.25 | 0.96 | 1.02 (1.07) | No gain |
| Merged chunks trail the update by half of the model | 0.94 | 0.99 (1.02) | Within the noise |
| 16 requests per share instead of 8 | 0.95 | 1.01 (1.04) | No gain, and a quarter more CPU time |
| Three requests per source instead of two | 1.00 | 1.06 (1.10) | Slower |
| No input backups | 0.91 | 0.96 (1.02) | Not kept: an owner that fails after its upload would lose its update. |
| A window of 50 ms instead of 80; four rounds of a run with kills | 1.02 | 1.08 (1.11) | Slower, and with kills 1.34 to 1.46 instead of 1.29 to 1.34 |

## Where a kill's time goes

The owner is killed after 0.5 s, when its last chunks are usually still queued, so its update is lost. The leader's new plan followed the closed links by 0.3 s, and the second gather took 0.5 to 0.7 s.

The detection had two causes. A member got 0.16 s and some slack to reconnect, although its address refused connections. And a closed link started no tick, so the first dial could wait for 0.25 s.

| Change | From the closed links to the new plan | Commit |
|---|---|---|
| None, three kills | 0.26, 0.28, 0.31 | 1.49, 1.51, 1.58 |
| Alone: a refused dial, or another member's report, ends the time to reconnect | 0.25, 0.27, 0.27 | 1.02 (update kept), 1.36, 1.43 |
| That, and a closed link or a first refusal starts a tick (kept) | The next table | |

Members with a higher key defer their dial, which avoids a second handshake after a reset. So they follow another member's report, if their own link has closed too. A majority of the group must still report the member. Nobody dials the lowest key at once, or an outbound-only site at all, so these gain less or nothing.

| Three alternating runs with three kills each | a7e60e11 | With the change |
|---|---|---|
| From the closed links to the new plan: median (range) | 0.31 (0.25 to 0.35) | 0.15 (0.13 to 0.21) |
| Commits of the first run | 1.47, 1.36, 1.33 | 1.28, 1.39, 1.33 |
| The second | 1.39, 1.37, 1.46 | 1.13 (update kept), 1.29, 1.27 |
| The third | 1.34, 1.48, 1.48 | 0.96 (update kept), 1.37, 1.43 |
| Median commit with a kill; with a lost update; without a fault | 1.39; 1.39; 0.96 | 1.29; 1.33; 0.95 |
| Last adoption without a fault | 0.98 to 1.08 | 0.99 to 1.05 |

The commit gains less than the detection, and the ranges overlap. The first gather continued during the detection, and its chunks made 40% of their repetition unnecessary, as [patches](chunk-patches.md).

## J-small

Three alternating pairs, against 87475b42, which precedes the patches, the longer common lead and the move of a slower owner's last chunks. The first pair's new side is cb98c92e, and the others also have the faster detection. Inclusion was 100%.

| Commits | 87475b42 | New |
|---|---|---|
| With deadlines: first round | 0.86, 0.90, 1.08 | 1.07, 0.99, 0.94 |
| Second round | 1.51, 1.96, 1.66 | 1.58, 1.16, 1.35 |
| A killed owner | 2.13, 2.07, 1.91 | 1.40, 1.59, 1.22 |
| At once: first round | 5.74, 5.82, 5.75 | 7.47, 5.45, 5.59 |
| Later rounds | 6.12, 5.79; 5.01, 5.42; 5.22, 5.09 | 5.08, 5.69; 5.50, 5.74; 5.43, 5.54 |
| 16 sites on cb98c92e: last adoption | 0.96 to 1.19 | 1.00 to 1.10 |
| Its commit with a killed owner | 1.15, 1.74, 1.56 | 1.58, 1.56, 1.64 |

At once, the new median is 0.2 s higher, and two of three pairs were 0.4 s slower. That is within the old commit's own spread here, and needs an idle machine to decide.

## What stands in the way

- **0.85 s needs fewer bytes.** The busiest link alone needs 0.86 s. An entropy code for the `int8` chunks would leave the model's bits as they are, but costs CPU time in every workload, and was not tried.
- **The adoption follows the commit**, because a trainer gets only committed models.
- **A lost update repeats the gather**, which needs 0.4 s without patches and took 0.6 to 0.7 s. An owner merges in index order, so an inherited chunk blocks its later ones until 14 sites have sent it. The median owner finished 0.1 to 0.2 s after the new plan, and the last up to 0.4 s. In that traced round the links were below a third of their rate for the last 0.2 s. Merging inherited chunks last would delay a large model's SHA-256, and was not tried.
