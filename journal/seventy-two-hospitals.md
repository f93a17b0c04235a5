# 72 hospitals and a model of 4.5 GB

## The questions that need separate machines

One machine with 32 cores, 128 GB and 70 GB of disk holds neither 72 models of 4.5 GB nor 18. J-small shows the protocol's behavior, but its rounds last seconds and its files stay in the page cache. So only separate machines can answer these:

1. Does a round of 4.5 GB commit at all on links of 100 to 1,000 Mbit/s with a round trip of 50 ms? Timeouts, windows and buffers were tuned with at most 800 MB.
2. Is it bound by the links, or by a site's cores, memory or disk?
3. What does a failed leader or owner add, once a transfer takes half a minute?
4. Do the answers hold with 72 sites, where each owner has four times as many inputs?

18 machines answer the first three. The last needs one run with 72.

## Setup

Virtual machines with 6 AMD EPYC cores, 24 GB of memory and 24 GB of free disk, which wrote 160 to 260 MB/s. Their traffic passes through tunnels that use the same cores, and a link of 1,000 Mbit/s carried 75 to 90 MB/s. The hypervisor withheld up to 40% of one machine's CPU time. Every figure is from one run.

An `int8` update is 1.12 GB, which takes 30 s at 300 Mbit/s and 90 s at 100. The commit needs a majority's downloads, so a whole download at 300 Mbit/s bounds it, unless the gather starts before the deadline.

## 18 machines

Links of 6 x 1,000, 10 x 300 and 2 x 100 Mbit/s, and deadlines of 270 s. A first run was lost, because its machines were released before the logs were fetched.

| Seconds after the deadline | Round | Commit | Last adoption | Inclusion |
|---|---|--:|--:|---|
| Before the [rules for a slow majority](slow-majority.md) | First | 32.2 | 93.7 | 100% |
| | Second | About 50 | | One site missed it |
| With them and the [larger batches](large-models.md), 5e72df36 | First | 16.6 | 65.1 | 100% |
| | Steady | 12.8, 12.4 | 74.6, 79.1 | 100% |
| | An owner is killed 4.9 s after the deadline | 8.4 | 75.3 | 100% |
| | The leader is paused 4.3 s after the deadline | 9.8 | 73.1 | 100% |

Both versions committed the same first model, and NumPy reproduced every block of the second run.

- **The links bound the round.** A medium site received 35 to 37 MB/s throughout its gather, with a fifth of its cores. A peer used 60 to 70 CPU seconds per round, an owner 105, and at most 0.83 GB of memory.
- **The round of 50 s** shows what a late site costs. On the machine that lost 40% of its CPU time, a submit call took 29 s. The leader sealed the list without it when the grace period ended, one second too early, and discarded the predicted merge. In the second run, fast sites submit 32 s before the deadline, which also absorbs such a delay.
- **Neither fault added time.** The successor of the paused leader kept the list and the merge, and its election ended before the medium sites' downloads. The killed owner was a straggler of that round and had merged all its chunks, so this was the easy case.
- **A bug:** most sites warned of a full disk, one with 13 GB free, while every round succeeded. The forecast required space for the files that the round had already allocated. It now counts those.

## 72 machines

Workload J at 3e04f557, with 4.4 GB. NumPy reproduced every block of every model, and inclusion was 100%.

| Seconds after the deadline | Commit | Last adoption | Slowest link's upload and download | Merged updates |
|---|--:|--:|--:|--:|
| First round | 10.0 | 70.3 | 192 | 65 |
| Second | 19.5 | 82.1 | 183 | 65 |
| An owner is killed after 3.0 s | 47.8 | 123.1 | 225 | 64 |
| The leader is paused after 2.7 s | 43.6 | 125.2 | 227 | 64 |
| The round after that | 20.7 | 87.2 | 203 | 65 |

**A fault adds 24 to 28 s, where 5 were the target.** Both victims lost their updates, so the whole gather was repeated. With 18 machines a fast site's upload had ended long before. Here the owners had their inputs only 2 to 3 s after the deadline, and [the input backups come last](slow-majority.md#result). The pulling order also changed between the two runs, so the site count may not be the cause. It is also unexplained why the later rounds took twice as long as the first.
