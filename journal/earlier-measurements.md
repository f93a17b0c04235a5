# Measurements of release 0.2.0 that were not repeated

These figures are from c56d586 and earlier commits, with the targets of that time. They predate the shared-memory hand-over, the vote on a difference and the sleeping followers. [docs/performance.md](../docs/performance.md) has the current figures.

## Many peers

All runs use 20 MB models. Inclusion was 100%, except for 99.9% in one first round. Traffic is in model sizes (M), and CPU time is that of the median peer in one round.

### On 20 machines

1,000 peers on 20 virtual machines with 8 cores each, a round trip of 50 ms and deadlines of 40 s. The machines' processors differ, and also run the network's tunnels. Run this on every machine, with the options of a row:

```sh
python -m benchmarks.close_round --hosts H0,H1,... --host-index I --peers 1000 --interval 40 --sample-counts equal
```

| Round | Options | Commit | Target | Last adoption | Busiest peer, M sent |
|---|---|---|---|---|---|
| First | `--stragglers 0.01 --peers 950 --churn 50:3:6 --rounds 7` | 8.0 (4.8) | | 9.1 (5.9) | 3.5 (2.4) |
| Quiet, four rounds | the same | 4.2 to 5.0 (3.1 to 4.4) | 3, **missed** | 5.7 to 6.7 (4.8 to 5.9) | 2.9 (2.9) |
| 50 joins, all applied in one round | the same | 5.8 (4.2) | 5, **missed** | 8.7 (6.9) | 4.2 (5.5) |
| 50 removals, all applied in one round | the same | 5.5 (4.4) | 5, **missed** | 7.6 (6.2) | 3.1 (3.3) |
| Quiet, `int8`, two rounds | `--stragglers 0.01 --compression int8` | (3.4, 3.5) | 3, **missed** | (4.7, 5.3) | (2.0) |
| The leader's machine dies | `--fault 3:kill:leader-host` | (10.1) | 15 | (11.1) | (3.2) |
| The leader pauses | `--fault 5:pause:leader` | (6.7) | 15 | (8.0) | (2.7) |
| 30% of the machines pause | `--fault 6:pause:30% --rounds 8` | (11.9) | 15 | (14.0) | (4.1) |

Each figure is from one run, on commit dbaa8e1. Those in parentheses are from another set of machines and earlier commits: da26112, and a6859a7 for the faults. The traffic target is 6 M. The processors, which 50 peers share, are saturated during a commit. Over the whole 40 s, a peer uses 1.4 CPU seconds (1.1 with `int8`) and the leader about 7. A peer takes 86 to 94 MB (76 with `int8`), and the largest 159 MB.

The [history checker](../checker/README.md#several-machines) passed on 12bcb0e with 20 machines, 1,000 peers, 4 MB and rounds of 15 s: 18 rounds with 50 joins, 50 removals, and 46 kills and pauses. Inclusion was 100%, and a returning peer was current within one round. A run on da26112 also passed with a partition of 30% of the machines.

### On one machine

`python -m benchmarks.close_round --peers N --rounds 2 --compression ENCODING`, on one virtual machine with 32 cores and 128 GB. One run per row; with 300 peers and `lossless`, the median of three. CPU time and median memory are those of the second round.

| Peers | Encoding | Start-up | Commit: first, second round | Last adoption: first, second round | M sent: median, maximum | Connections | CPU seconds | MB (PSS): median, maximum |
|---|---|---|---|---|---|---|---|---|
| 100 | `lossless` | 3 | 1.8, 1.8 | 2.3, 2.3 | 1.3, 1.3 | 27 | 0.49 | 72, 78 |
| 100 | `int8` | 3 | 1.7, 1.6 | 2.2, 2.1 | 0.6, 0.6 | 27 | 0.41 | 61, 64 |
| 300 | `lossless` | 7 | 5.6, 5.1 | 6.7, 6.2 | 1.4, 1.5 | 33 | 0.56 | 76, 89 |
| 300 | `int8` | 6 | 4.8, 4.8 | 6.0, 6.1 | 0.6, 0.7 | 33 | 0.49 | 66, 72 |
| 1,000 | `lossless` | 57 | 44, 34 | 55, 42 | 1.3, 4.7 | 61 | 1.11 | 81, 113 |
| 1,000 | `int8` | 40 | 28, 41 | 33, 50 | 0.6, 2.1 | 61 | 1.09 | 69, 97 |

![Time, traffic, connections, CPU and memory of the second lossless round against the peer count](../docs/images/scaling.png)

The targets at 1,000 peers are a last adoption in 25 s and then 20 s, 0.5 CPU seconds and 65 MB per peer. All are **missed**:

- The submissions and the merge take 13 s of all cores before the first peer has the model.
- The peers then write 20 GB to one disk, which alone takes 16 to 17 s. The page cache cannot hold two models per peer, so they are read back for the trainers.
- Heartbeats and timers take 10 ms per peer and second, which is 10 of the 32 cores.

The time varies widely with the disk: another run took 53 and 38 s.

## Other operations

`python -m benchmarks.operations --parameters 200000000 --link-mbit 1000`, three runs with 3 peers that share 4 cores of a busy machine. Files are usually in the page cache.

| Operation, 800 MB | Seconds |
|---|---|
| Model download through `Client` | 4.84, 5.65 |
| Submit through `Client` | 2.17, 2.39 |
| `export` | 1.97, 1.98 |
| `verify` | 1.54, 1.55 |
| Restart | 2.10, 2.25 |
| Catch-up from an empty disk | 8.26, 8.28 |

The catch-up takes 1.29 times the link's time for one model, which **misses** the target of 1.2.

The download's time depends on the virtual machine's memory. It takes about 4 s per GB if the memory has been free for some seconds, and under 2 s per GB otherwise ([measurements](trainer-client.md#why-a-3-gb-download-took-103-s)).

## Long runs

`python -m benchmarks.ledger_length` generates a signed ledger with one replaced member per 1,000 rounds, and runs 5 real peers with a 20 MB model on top of it. A year has 52,560 rounds. The runs used 4 cores of a busy AMD EPYC machine, where the same work took up to twice as long from one run to the next. Memory is the peak anonymous memory.

### Catch-up of a wiped peer

The ledger has 40 members. Times count from the start of the process, and a pair is the median and the worst of three wipes, or of the rounds.

| Rounds | 500 | 5,000 | 50,000 |
|---|---|---|---|
| Seconds to the newest model, `lossless` | 1.18, 1.37 | 1.50, 1.53 | 1.45, 1.61 |
| The same with `int8`, first run | 1.59, 1.67 | 1.86, 1.97 | 2.53, 7.59 |
| The same with `int8`, second run | 1.95, 2.06 | | 1.72, 1.73 |
| CPU seconds; MB received; MB of memory until then, `lossless` | 1.1; 23; 73 | 1.4; 21; 67 | 1.4; 24; 74 |
| Seconds until it votes | 1.45, 1.50 | 1.54, 1.58 | 1.80, 2.02 |
| Seconds until it has verified every entry | 9 | 77 | 779 |
| CPU seconds; MB of memory until then, with its rounds | 6; 112 | 48; 118 | 461; 168 |
| Ledger, MB | 6 | 62 | 615 |
| Commit before the wipe, `lossless` | 0.35, 0.42 | 0.37, 0.41 | 0.32, 0.34 |
| Commit during the catch-up, `lossless` | 0.35, 0.37 | 0.37, 0.45 | 0.35, 2.02 |
| Commit before the wipe, `int8`, second run | 0.36, 0.39 | | 0.32, 0.34 |
| Commit during the catch-up, `int8`, second run | 0.36, 0.47 | | 0.33, 0.41 |

The target for 50,000 rounds is 1.5 times the time at 500. The ratio is 1.22 with `lossless`, and 1.59 (**missed**) and 0.88 with `int8`. During the first `int8` run the machine slowed down: its commits before the wipe went from 0.33 to 0.64 s. Inclusion was 99% in that run at 50,000 rounds, and 100% in all others. The commit of 2.02 s is the worst of 574, against 20 rounds before the wipe, and its cause is not known. The `int8` runs add `--compression int8 --measure catch_up --observed-rounds 40` (second run: 20).

The time still grows with the number of entries that change the members. A member that returns with an intact disk verifies every round that it missed, at about 10 ms per round with 40 members.

### Commands and restart

Seconds and MB, including worker processes, from one run each. The last two columns use `--members 1000 --rounds 300 3000 --measure operations`.

| Members × rounds | 40 × 5,000 | 40 × 50,000 | 1,000 × 300 | 1,000 × 3,000 |
|---|---|---|---|---|
| Restart | 0.9; 51 | 2.6; 65 | 1.1; 54 | 3.5; 54 |
| `log` | 1.1; 38 | 11; 54 | 5.6; 45 | 28; 49 |
| `log --best` | 1.2; 35 | 5.5; 45 | 2.2; 46 | 20; 46 |
| `verify` | 6.6; 154 | 123; 149 | 14; 154 | 201; 155 |
| `audit` | 8.2; 132 | 162; 150 | 16; 155 | 184; 190 |
| `verify --bundle` | 8.5; 128 | 108; 140 | 17; 159 | 209; 159 |
| Ledger; bundle, MB | 62; 78 | 615; 783 | 85; 114 | 854; 1,137 |

All stay under the target of 300 MB. Memory grows by about 300 bytes per round, whatever the member count. A year of 1,000 members was not run. By extrapolation it has a ledger of 15 GB and a bundle of 20 GB, and its audit takes 2.7 CPU hours, on up to six cores.
