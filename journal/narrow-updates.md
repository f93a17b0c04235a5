# Narrow updates

## Problem

When all sites of J-small submit at once, the commit waits 4.3 s for the 8-bit uploads of the 10 Mbit/s sites, whose links are full. Only fewer bytes help. An update's rounding error enters the mean times its weight, so a small site can round more coarsely. The merged error of `int8` must stay within 1.5%, whichever list is sealed.

## The invariant

Independent rounding errors add in squares. Against 8 bits, the variance of an update is 8, 34, 143, 658 and 3,584 times as large with 7 to 3 bits. The mean of these factors, weighted by the squares of the sites' weighted steps, may be at most 1.5. It needs only signed fields, so the leader seals by it and every voter checks it. It is a statement about the expected error: a site whose blocks have far higher peaks than the others' counts too little.

| If the list exceeds the limit | Result |
|---|---|
| Allocate for every possible list | Impossible: three narrow updates alone are a list. |
| Allocate as if the largest site were absent | Not built. It would still need one of the following. |
| Exclude the narrow updates | Not built. It loses a site's training to save 1% of noise. |
| Send a second layer with the residual | Not built. It saves bytes only in the rare case, and needs a second definition of the merge. |
| Start with 8 bits, and switch at the seal | Not built. It needs no history, but wastes the bytes before the seal, and every predicted merge. |
| The site also stores an 8-bit encoding, and sends that | Built. It costs that site a second encoding, and its space until the commit. |

The leader allocates from the previous merge, up to a ratio of 1.35, so a first round has 8 bits. If a list exceeds 1.5, the leader refuses all narrow updates of the round: the slowest second upload sets the time anyway. If a large site is still training when the second uploads would just end by the deadline, the leader refuses them then.

## Widths

`int2` would be the narrowest, but its rotation moves elements that no site changes, and its flags for those would be needed from all sites. `int4`'s blocks and stochastic rounding work for any width from 3 to 7, and keep a zero. A chunk states its width, so the predicted lists, the transfers and the reducer did not change. An `int4` study could only go to 3 bits, and has no narrow updates. `median` needs `lossless`.

## Error and quality

`python -m experiments.narrow_updates WORKLOAD` trains the workloads of `benchmarks.model_quality` with the reference merge, because peers on loopback links never send narrow updates. Its `lossless` and 8-bit rows of `fashion-mnist` equal those of the real peers. It spends the whole limit in every round, on as many sites as possible, which the leader does not. Ten seeds; the signed cells are changes from `lossless`.

| Workload | Variance ratio | Mean bits | Error: median, worst | Accuracy, points | Loss |
|---|---|---|---|---|---|
| `fashion-mnist` | 1 | 8.0 | 0.92%, 1.24% | +0.06 ± 0.20 | -0.1 ± 0.3% |
| `fashion-mnist` | 1.5 | 5.1 | 1.03%, 1.47% | +0.02 ± 0.24 | -0.1 ± 0.4% |
| `fashion-mnist` | 1.8 | 4.9 | 1.10%, 1.55% | +0.05 ± 0.17 | -0.1 ± 0.4% |
| `dominant-site` | 1 | 8.0 | 0.96%, 1.06% | +0.05 ± 0.48 | -0.1 ± 2.0% |
| `dominant-site` | 1.5 | 6.1 | 1.06%, 1.17% | +0.02 ± 0.35 | -1.1 ± 2.0% |
| `pruned` | 1 | 8.0 | 0.76%, 1.02% | -0.03 ± 0.37 | +0.2 ± 1.1% |
| `pruned` | 1.5 | 7.6 | 0.85%, 1.17% | -0.08 ± 0.54 | +0.3 ± 1.4% |

I first took 1.8, from the median error of 0.9%. The worst round then missed 1.5%. The limit is relative to 8 bits, so steps that cancel more than these can still exceed 1.5%, as they can with 8 bits.

## Time

Three faults hid the gain.

| Fault | Fix | Commit |
|---|---|---|
| The owners' requests to the slow site queued behind its gather's window of 1 MiB, which is 0.8 s at 10 Mbit/s. | A slow link's window holds 0.08 s (slow-majority.md). | 6 real peers, 5 bits: 4.1 to 4.6 s without a limit, 3.1 to 4.9 s with 0.2 s, and 3.0 s with 0.08 s. One run each on a busy machine. |
| The 30 Mbit/s sites reported 12 Mbit/s, because their gather followed the slowest upload. The leader saw no gain. | The allocation uses the rate of each upload, and the link's capacity. | 18 simulated peers: 4.2 s before, 1.9 s after |
| The 10 Mbit/s sites owned chunks, whose inputs shared their downlink with the gather. | Only the fastest links own chunks. | 18 real peers, 3 and 4 bits: 3.5 to 4.6 s with those owners |

`python -m benchmarks.close_round --peers 72 --compression int8 --link-mbit 24x100,40x30,8x10 --sample-counts descending --rounds 3` ran on one machine with 32 cores, alternating with the same commit without the allocation. Cells are each run's median of rounds 2 and 3, in seconds.

| | Commit | Last adoption | Time that the host withheld the CPUs, summed |
|---|---|---|---|
| 8 bits | 5.16, 5.00, 5.33 | 5.45, 5.26, 5.56 | 24, 5, 1 |
| Narrow, nearly always 3 bits | 3.73, 2.86, 3.69 | 5.69, 5.26, 5.45 | 185, 1, 25 |
| `--sample-counts largest-first`, mostly 4 bits; one run | 4.24 | 5.74 | In the 185 |

**That misses the target of 2.7 s.** The 3-bit uploads take about 1.7 s. The 72 peers share 32 cores, so the slowest submission alone took 0.8 to 1.2 s, and the only run that had its CPUs was the fastest. I did not profile the rest.

**A slow site adopts the model no earlier.** Its download keeps 8 bits, and already ran beside its upload. The commit and the other sites' adoptions are earlier. If the next round waits for that site's training, the study as a whole gains little, unless the site's uplink is slower than its downlink. That case is not measured.

Without `close_early`, every site ends its upload by the deadline, so the leader allocates nothing.
