# Rounds in which the majority has slow links

## Problem

Workload J has 72 sites, of which 24 are fast (1,000 Mbit/s), 40 medium (300) and 8 slow (100). A commit needs 37 downloads, so a medium site's 32 s bound it. J-small has 20 MB, a tenth of those rates, and deadlines of 16 s. On 0.4.0, its equal rounds committed 1.0 to 3.6 s after the deadline. With 16 equal sites, a kill added 1.8 s to a round of 1.07 s.

*Real* figures are from `benchmarks.close_round` on an idle machine with 32 AMD EPYC cores, with debug logs. *Simulated* ones are from `benchmarks.simulated_links`, whose links lose nothing and whose processors take no time. M is one encoded update.

## Why equal rounds differed

**Wrong guess: the protocol.** The simulated rounds of J-small all committed after 0.87 to 1.07 s, in four groups. **A half-right guess: the processors.** A peer needs 1.1 CPU seconds per round, most of it to wake threads for 1,200 requests of 16 KB, and on a busy machine rounds took 3 to 6 s. But on an idle one, a slow round had the usual median reduce, and a single owner that finished up to 3.4 s later: exactly when the slow sites' downloads ended.

The window had a minimum of 1 MiB, and the router of a 10 Mbit/s link queues 253 KB. So that queue overflowed for the whole gather. An owner's requests for the site's update use the same connections, and waited for retransmission timeouts that doubled. The minimum is now 80 ms of the link, and at least 192 KiB. With 28 peers on a busy machine, the slow links dropped 7 packets in three rounds instead of 118.

| J-small, real, one run each | Commits |
|---|---|
| Before all changes | 1.11, 1.07, 1.15 |
| The early gather and one group, with the old window | 0.50, 4.11, 1.07 |
| That, the smaller window and the changes under [Slow uploads](#slow-uploads) | 1.76 (the host withheld CPU time), 0.92, 0.75, 0.82, 0.81 |
| That, and the overdue time counts all outstanding bytes (not kept) | 0.56, 0.76, 0.77, 0.85 |
| Instead four requests per share in place of eight (not kept) | 0.67, 0.70, 0.70 |

Larger requests also save a fifth of the CPU time. But with all sites at once they gave 5.1 s instead of 4.9, and a last adoption of 6.1 s instead of 5.3.

## The gather before the deadline

No chunk can be merged before the last site starts to submit. A fast site did that 11 s before the deadline and then needed its uplink for 9 s, so the medium sites' downloads began 2 s before the deadline.

| Option | Commit in J, computed | Verdict |
|---|---|---|
| Predict the list 2 s before the deadline | 30 | The previous design |
| Predict it when the fast sites submit, and interleave their updates with merged chunks | 23 | Not built. Their uploads would end 8 s after the deadline, and a failure until then would repeat the gather. |
| Refuse a site that misses its `seconds_left` | | Not built. An update that arrives before the deadline is merged. |
| Every site submits at least one median download before the deadline, and the leader predicts the list a tenth of that later | 9 | Chosen |

That only moves the deadline, unless the trainers are idle for less time. A fast site waited for the medium sites' download after the deadline anyway, and now waits for it before. All other sites gain. Simulated, with 36 sites at a fortieth of J's rates, 20 MB and 50 ms, where a medium download takes 5.5 s:

| Seconds | Commit | Idle, from the submit to the model: fast | Medium | Slow |
|---|---|---|---|---|
| Before | 3.69 | 7.5 | 11.3 | 33.9 |
| With this rule and only fast owners | 1.31 | 6.8 | 8.9 | 31.4 |

With equal links, the site's own upload is longer than this lead, and nothing changes.

**What an overturned list costs.** A quantized chunk of the mean depends on every update, so a late update discards the whole gather. But the next one starts when that update arrives, which is no later than without a prediction. The limit of two predictions saved nothing, because the members continued the outdated merge. It is gone: each further prediction waits twice as long for a stable list. If a straggler arrives just at the deadline, the fast sites have lost the 21 s by which they submitted earlier.

## Slow uploads

The early gather overlaps the slow sites' uploads. With 36 simulated sites at a hundredth of J's rates, the first version dropped all four slow updates, which the old code had merged.

| Cause | Change | Its own gain, simulated |
|---|---|---|
| The download's queue delayed the owners' requests. | A site that is slower than the median keeps a window of 40 ms plus two round trips while it uploads. | 18 sites: 16 of 16 updates and 2.2 s, instead of 15 and 7.8 s. With the medium sites yielding too, 3.3 s. |
| Owners pulled the lowest chunks first. A slow site was at 70% when the fast ones began, and its link was idle until they had caught up. | Owners ask the sites in turn. | 36 sites: 32 of 32 and 4.6 s, instead of 28 and 15.5 s |
| A fast site's update now leaves at a quarter of its link's rate, so the site seemed slow and submitted earlier. | Its upload rate counts the merged chunks too. | 12 owners in the next round instead of 32 |

## Owners

An owner of the share *s* among *n* sites moves 1 + (*n* - 2) *s* M in each direction. Links with 20 to 40% of the fast rate had a quarter of the full weight, so J's medium sites moved 1.5 M, which takes 48 s. Without them a fast site moves 3.9 M in 37 s.

| Rule | Verdict |
|---|---|
| Equal weights above half of the upper quartile's rate | In one real round, 55 sites became owners. Owners submit more slowly than the others, so the rule for slow machines had probably removed enough of them for the quartile to be a medium link. That rule now compares only fast sites. |
| Equal weights for the *k* links that minimize the slowest one's time | On machines, the fast links reached 75 to 90 MB/s. At 80, they need 57 s alone, and 49 s if the medium ones have a quarter weight. A wrong *k* costs even more. |
| Weights that equalize the times, rounded to quarters. Links with two thirds of the upper octile's rate count as equal. | Chosen. A wrong rate changes a weight by one step. |

Two regressions followed from members without a weight. The rule for withholding took a missing weight for blame, so a receiver that had paused reported healthy slow sites, and was itself excluded. And the noisy rates of a 1 MB model probably cost an equal link its turn to lead in one test, so small updates tolerate a factor of five.

A fast site without a share downloads at the medium sites' pace. One measured 28 to 32 Mbit/s in five real rounds. A round without a full share therefore lowers the rate by 5% at most.

## One group

72 sites formed four groups with six fast owners each. Partial sums are float64, eight times the size of `int8` codes, so they add 1 M to each fast link. And a failed owner makes its group upload a sixth of each update again, 16 s on a slow link, instead of 4 s for a 24th. Smaller sums would change the merged bytes, so the default `max_group_size` rose to 96. Larger studies keep their groups of 32, and a masked sum still holds at most 64 updates.

The price is a heartbeat interval of 1.5 s instead of 1 s, and 0.2 more CPU seconds per round. Three real rounds each, with only fast owners, requests of 64 KB and no pings:

| J-small | Commit | Busiest peer's model sizes sent |
|---|---|---|
| Four groups | 1.01, 2.56, 0.95 | 1.30 |
| One group | 0.59, 0.65, 0.74 | 1.10 |

## Failures

| Cause | Change |
|---|---|
| One group waited a third of the failure timeout after a closed link. | The members report closed links, as those of several groups did. They wait 0.2 s for a reconnection. |
| The leader kept a failed site's update only if periodic reports had proved it complete. A kill is now found before those, and a successor has none. | The update stays until an owner reports a part that it needs and cannot get. The bookkeeping of proofs is deleted. |
| Before the seal, a failed site left the predicted list. | Its signed update stays by the same rule, and a successor adopts the prediction. |
| Input backups needed 16 owners, and uneven links have few. | They need 16 members, because their cost is relative to an owner's whole traffic. |
| Before the seal, sites uploaded all moved chunks again. | Only the unmerged ones |

Two mistakes showed in the simulator. The reports of six failures arrived one by one and caused two new lists, so once one update is lost, those of all failed sites leave. And a group whose members had all failed had nobody to report, and stalled the round.

A site that fails during its upload still costs a new gather, because its update is in the chunks so far. In J that can add up to 23 s, which gives the commit time that every round had before. In J-small, a leader that was killed at the deadline, before its upload had ended, gave 2.6 s.

In the simulated study at a hundredth of J's rates, a leader that paused 0.1 s after the deadline added 1.9 s to a download of 14 s, and kept its update.

## Result

Real, three alternating runs before all changes and on f333c66e. Inclusion was 100%.

| Seconds | Before | After | Roofline |
|---|---|---|---|
| J-small with deadlines: first commit | 1.19, 1.07, 1.19 | 0.68, 0.67, 0.60 | 0.4: a fast upload |
| The second | 1.20, 1.84, 1.82 | 0.81, 0.85, 1.13 | 0.4 |
| An owner is killed 0.1 s into its submission | Not run | 1.55, 1.52, 1.37 | |
| J-small at once, later rounds | Not run; 5.1 to 5.5 on 0.4.0 | 4.88 to 5.43 | 4.3 |
| The same, first round | Not run | 5.60 to 5.90 | 4.3 |
| 16 sites: last adoption | 1.04 to 1.20 | 1.05 to 1.22 | 0.85 for the bytes alone, and 0.06 for the adoption |
| 16 sites: commit with an owner killed after 0.5 s; without | 2.56, 2.38, 3.16; 1.0 | 1.60, 1.13, 1.63; 1.0 | |

The uploads of 16 sites end after 0.45 to 0.6 s, so the two slower kills probably lost the update and repeated the gather. At once, the slow uploads leave their sites after 4.4 to 4.6 s, and one owner's reduce ends 0.3 to 0.5 s after the median one. That tail is unexplained. One run with four groups and the old window took 4.64 and 4.69 s, so one group may cost 0.3 s there.

**Still open: a fast site's upload ends late.** Owners ask the sites in turn, so in J it ends with the medium sites' uploads, and its input backups come last. On 72 machines, the owners had their regular inputs 2.3 to 3.4 s after the seal. An owner that was killed at 3 s lost its update, probably for its backups, and the round took 48 s instead of 10 to 20. Pulling backups first would not end that upload sooner. Giving the fast sites all of the window that the other links cannot use would, but needs the sources' rates in the scheduler, and was not built.

[A later measurement](where-the-time-goes.md) found the cause in the owners' uplinks, and [patches](chunk-patches.md) made the repeated gather cheap instead.
