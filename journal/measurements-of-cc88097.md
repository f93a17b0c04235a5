# Measurements of commit cc88097

The manual had these until 0.5.0. That commit lacks the checks of the merges, and several fixes of 0.4.0.

TLS, fsync and the ledger are on, and a run checks that NumPy reproduces each model bit for bit. Times are seconds from the start of the last submission, with no training. The *commit* is the first report of the committed round. At the *last adoption*, the last trainer has read every byte of the model through `Client`. M is the model size.

**Bold** figures miss their target, as most do. A figure is the median without each run's first round, and the worst round follows in parentheses. [The benchmarks' README](../benchmarks/README.md) has the commands, and [journal/comparisons.md](comparisons.md) compares commits.

## Closing a round

Unless stated, a workload has 40 sites, and inclusion was 100% in every round: only stragglers and failed sites were left out. All machines are virtual, with AMD EPYC cores, Linux and Python 3.11.

### A: 800 MB at 1 Gbit/s

All sites submit at once, and the round trip is 50 ms. Each has a machine with 4 cores, which also runs the network's tunnels. The machines' speeds differ by up to a factor of 2. Each encoding ran three times with two rounds.

| Figure | `lossless` | `int8` | `int2` | Secure | Targets, in that order |
|---|---|---|---|---|---|
| Commit | **9.4** (9.6) | 4.28 (4.45) | **2.5** (2.6) | **7.2** (7.3) | 9, 4.3, 2.2, 7 |
| Last adoption | 10.0 (11.1) | 5.3 (5.7) | **3.7** (3.7) | 8.3 (8.6) | 10.5, 5.5, 3.5, 8.5 |
| Median adoption | 9.6 (9.8) | 4.5 (4.6) | 2.7 (2.8) | 7.5 (7.6) | |
| First round's commit | **10.2** (10.4) | 4.7 (5.6) | 2.8 (3.1) | **11.3** (13.0) | 10, 5, 3, 8 |
| CPU seconds per peer | **10.3** | **7.4** | **5.4** | **10.5** | 6, 4, 4, 7 |
| Anonymous and shared memory, GB | 0.48 | 0.46 | 0.28 | 1.08 | 0.5, 0.5, 0.3, 1.2 |
| M sent per peer | 1.25 | 0.52 | 0.13 | 0.77 | |

The links bound `lossless` and `int8`, whose bytes alone need 8.4 and 3.4 s. `int2` waits for the slowest machine's submit call, which takes 1.8 s. A secure round's download cannot start before every upload has ended, and in a first round a site's upload also waits for its submit call.

### F: faults

Workload A with a fault during the transfers, in one round each. Cells are the commit, and the seconds that the fault adds to A's.

| Fault | `lossless` | `int8` | `int2` | Secure |
|---|---|---|---|---|
| An owner is paused | 13.0, **+3.6** | 6.8, +2.5 | 4.8, +2.3 | 9.0, +1.8 |
| The leader is cut off | 11.6, +2.2 | 7.0, +2.7 | 4.9, +2.5 | 9.2, +2.0 |
| The leader is killed | 11.7, +2.2 | 6.6, +2.3 | 4.5, +2.1 | 9.1, +1.9 |
| Target | +3 | +3 | +3 | +5 |
| The fault's delay | 4 | 2 | 1 | 3 |

Detecting the fault takes about 2 s, and the merge is then repeated without the failed site's update.

### B, E, H and larger inputs, on 8 machines

These ran once each, with **8 sites instead of 40**, so the targets apply only roughly. With equal links, such a site transfers a tenth less. Cells are the commit of the second round, and the last adoption in parentheses.

| Variant of workload A | `lossless` | `int8` | `int2` | Secure | Commit's targets |
|---|---|---|---|---|---|
| B: submissions 3 s apart | **6.2** (6.7) | **3.0** (3.8) | | | 5, 2.5 |
| H: disks of 125 MiB/s | **10.2** (12.7) | 3.6 (4.1) | **2.7** (3.0) | **7.6** (10.2) | 10, 4.8, 2.5, 7.5 |
| Steps of 10% of the weights' scale instead of 1% | 9.9 (10.2) | | | | |
| 1 billion parameters, with 0.54 GB of memory | | 23.7 (32.2) | | | |

In workload E, with uneven links and deadlines, a site at 30 Mbit/s uploaded and downloaded for 28 s with `int2` (target: 32), and for 109 s with `int8` (115). A first secure round uploads 3 bytes per parameter, for which that site needs 160 s; it was excluded from a round of 140 s.

### C and D: 20 MB on one machine

One idle machine with 32 cores. In C, each site has a link of 100 Mbit/s; D uses loopback. Each case ran three times with three rounds. The four spread cases ran once, at the same time and 15 s apart, on a busy host.

| Last adoption | `lossless` | `int8` | `int2` | Secure | Targets, in that order |
|---|---|---|---|---|---|
| C, at once | **2.44** (2.47) | **1.18** (1.33) | **0.66** (0.71) | **2.04** (3.13) | 2.4, 1.1, 0.6, 1.8 |
| C, at once: the first round | 2.79 (3.23) | 1.72 (1.77) | 0.89 (0.94) | 2.83 (2.94) | |
| C, spread over 60 s | **1.63** (1.73) | **1.13** (1.37) | 0.50 (0.53) | **1.84** (1.87) | 1.4, 0.7, 0.5, 1.3 |
| D | **0.83** (0.93) | **0.53** (0.63) | 0.49 (0.56) | **0.85** (0.90) | 0.6, 0.5, 0.5, 0.8 |

The links bound C: the bytes of `lossless` alone need about 1.9 s. The cores bound D, where 40 peers use 0.3 to 0.6 CPU seconds each.

hivemind 1.1.12's 8-bit averaging took 3.35 s (4.05) on C at once, and 2.32 s (2.58) on D. It ran on another such machine, **not side by side with this commit**. `int8` takes 35% and 23% of those times; the target is 50%. hivemind writes nothing to disk and agrees on no hash. It left some sites with a wrong average in 9 of 16 rounds, and one run timed out.

### I: 128 machines

Workload A with 128 sites in several groups. One run of two rounds each.

| Figure | `lossless` | `int8` | `int2` | Secure | Targets, in that order |
|---|---|---|---|---|---|
| Commit | 10.7 | **6.7** | **3.9** | **12.3** | 11, 5.3, 3, 9 |
| Last adoption | 11.9 | 9.3 | 5.6 | 14.4 | |
| First round's commit | 11.9 | 8.7 | 4.7 | 13.9 | |

The slowest machines set these times: their submit calls take two to three times the median, and with `int8` the last partial sum follows the median one by 2.7 s.

## Many peers

The runs below have 1,000 peers and a model of 20 MB. Each figure is from one run.

### On 20 machines

Machines with 8 cores, a round trip of 50 ms, deadlines of 40 s and 10% stragglers. Five sites join in every round, and are removed two rounds later. Times count from the deadline. NumPy reproduced 92% of the models' blocks; the sites that were to check the others had skipped a model.

| Round | Commit (target: 10) | Last adoption | Inclusion | Busiest peer's M sent (target: 6) |
|---|---|---|---|---|
| First | 9.6 | 12.4 | 99.9% | **7.7** |
| No fault | 4.0 | 7.1 | 100% | 4.0 |
| Ten sites are killed | 8.3 | 11.9 | 100% | 4.3 |
| The next round | 5.2 | 8.0 | 100% | 3.3 |
| 30% of the sites pause | **14.1** | 17.4 | 100% | 3.8 |
| The next round | 8.3 | 11.1 | 100% | 3.5 |
| The leader's machine, with 50 sites, is killed | **10.7** | 14.6 | 99.8% | 4.0 |

The median commit is **8.3**, and its target is 4. The last tenth of the partial sums takes 2 to 4 s in every round; the hypervisor withheld 37% of the CPU time that two of the machines demanded.

### G: on one machine

One idle machine with 32 cores and 128 GB. Cells are the first and the second round, each of which merged all updates. The benchmark's checks run between the two, which lets the disk catch up.

| Encoding | Commit | Last adoption | CPU seconds per peer | MB per peer (PSS) | Disk, GB |
|---|---|---|---|---|---|
| `lossless` | 29, 41 | **34**, **48** | **0.77**, **0.82** | **67**, **70** | 54 |
| `int2` | 13, 13 | **19**, **18** | **0.58**, **0.54** | 37, 39 | 71 |
| Target | | 25; 15 with `int2` | 0.5 | 65 | |

The shared disk bounds `lossless`, which syncs 20 GB per round, and the cores bound `int2`. In another run of this commit, the first `int2` round took **38** s ([roofline and runs](crowded-machine.md)). With 250 `int2` peers of an earlier commit on a disk of 125 MiB/s, a commit took [61 to 65 s](hung-disks.md#slow-disks).

An idle peer uses 4.4 ms of CPU time per second with 60 members (target: 5), and **2.8** with 1,000 (target: 2).

A whole round of `cluster up --train` with 250 sites, training included, takes 9.1 s with `lossless` (the median of three runs; worst 11.1), and 5.6 s with `int2`.

## Operations

One idle machine with 32 cores, `lossless`, and files in the page cache. Cells are seconds from one run, and the median where the run repeats a step.

| `benchmarks.operations --link-mbit 1000` | 20 MB | 800 MB |
|---|---|---|
| `export` | 0.5 | 1.6 |
| `verify` | 0.5 | 1.1 |
| Restart | 1.0 | 1.7 |
| Catch-up from an empty disk at 1 Gbit/s (target for 800 MB: 7.7) | 2.6 | **8.6** |

The catch-up takes the link's 6.4 s, and a little over 2 s at either size.

| `benchmarks.ledger_length`, 40 members and 20 MB | 500 rounds | 5,000 rounds |
|---|---|---|
| A wiped peer has the newest model; it votes | 1.1; 1.2 | 1.1; 1.1 |
| It has verified every entry, on one core | 8.5 | 66 |
| Commit of 5 sites before; during that catch-up | 0.30; 0.33 | 0.31; 0.29 |
| Restart | 0.6 | 0.7 |
| `log`; `log --best` | 0.5; 0.4 | 2.1; 0.8 |
| `verify`, `audit` or `verify --bundle` | 1.5 to 1.6 | 5.7 |
| Largest anonymous memory of these, MB (target: 300) | 133 | 173 |

Verification takes 6 ms of CPU time per entry, which the commands spread over up to six cores.
