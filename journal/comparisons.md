# Comparisons with earlier versions and other systems

## Release 0.3.0

### cc88097 on one machine

Three otherwise idle virtual machines with 32 AMD EPYC cores and 128 GB were used: one for C at once and D, one for G and the idle peers, and one for the rest. All versions ran under the benchmarks of cc88097 with `OPENBLAS_NUM_THREADS=1`, the old ones through `--program` with their own `Client`. 871517a had the client of c56d586. No run was discarded. Every run passed its checks, with an inclusion of 100%.

#### C and D

C at once and D alternated three times with `--rounds 3`. A pair is the median and the worst round without the first ones. The last column has every round, and semicolons separate the runs.

**The spread cases did not alternate.** Those of one version ran once, at the same time in separate namespaces and 15 s apart. During those of cc88097 the hypervisor withheld 600 CPU seconds, most of them in the first minute, against about 30 for c56d586.

| Workload | Encoding | Version | Last adoption | Commit | CPU seconds per peer | Every last adoption |
|---|---|---|---|---|---|---|
| C, at once | `lossless` | 871517a | 3.63, 4.15 | 3.46, 3.89 | 1.07 | 3.25, 3.33, 3.92; 3.35, 3.41, 4.15; 3.53, 3.50, 3.75 |
| C, at once | `lossless` | 805bf59 | 2.68, 2.73 | 2.44, 2.48 | 1.18 | 3.27, 2.67, 2.68; 3.22, 2.73, 2.64; 3.28, 2.68, 2.63 |
| C, at once | `lossless` | c56d586 | 2.89, 3.04 | 2.56, 2.70 | 0.65 | 3.37, 2.82, 2.92; 3.41, 2.85, 2.85; 3.27, 2.96, 3.04 |
| C, at once | `lossless` | cc88097 | 2.44, 2.47 | 2.25, 2.28 | 0.93 | 3.23, 2.39, 2.47; 2.75, 2.44, 2.43; 2.79, 2.47, 2.42 |
| C, at once | `int8` | c56d586 | 1.73, 1.79 | 1.47, 1.51 | 0.50 | 2.13, 1.60, 1.77; 2.08, 1.74, 1.72; 1.86, 1.79, 1.71 |
| C, at once | `int8` | cc88097 | 1.18, 1.33 | 1.06, 1.22 | 0.79 | 1.72, 1.15, 1.18; 1.58, 1.20, 1.17; 1.77, 1.14, 1.33 |
| C, at once | `int2` | cc88097 | 0.66, 0.71 | 0.55, 0.59 | 0.43 | 0.94, 0.64, 0.67; 0.83, 0.71, 0.66; 0.89, 0.63, 0.65 |
| C, at once | Secure | c56d586 | 2.53, 2.90 | 2.15, 2.56 | 0.89 | 3.33, 2.90, 2.54; 2.77, 2.48, 2.43; 2.94, 2.51, 2.54 |
| C, at once | Secure | cc88097 | 2.04, 3.13 | 1.87, 2.98 | 1.04 | 2.80, 2.01, 2.04; 2.83, 2.03, 3.13; 2.94, 2.89, 1.89 |
| C, spread | `lossless` | c56d586 | 1.99, 1.99 | 1.70, 1.70 | 1.91 | 1.98, 1.99 |
| C, spread | `lossless` | cc88097 | 1.63, 1.73 | 1.49, 1.59 | 1.78 | 1.62, 1.53, 1.73 |
| C, spread | `int8` | c56d586 | 1.47, 1.47 | 1.20, 1.20 | 1.70 | 1.60, 1.47 |
| C, spread | `int8` | cc88097 | 1.13, 1.37 | 0.96, 1.15 | 1.52 | 1.29, 1.37, 0.88 |
| C, spread | `int2` | cc88097 | 0.50, 0.53 | 0.39, 0.41 | 1.08 | 0.83, 0.53, 0.47 |
| C, spread | Secure | c56d586 | 1.97, 1.97 | 1.58, 1.58 | 2.18 | 2.00, 1.97 |
| C, spread | Secure | cc88097 | 1.84, 1.87 | 1.65, 1.68 | 1.90 | 2.57, 1.87, 1.81 |
| D | `lossless` | 871517a | 1.31, 1.70 | 1.14, 1.46 | 0.61 | 1.71, 1.65, 1.70; 1.30, 1.23, 1.19; 1.25, 1.29, 1.32 |
| D | `lossless` | 805bf59 | 1.06, 1.14 | 0.86, 0.90 | 0.54 | 1.05, 1.01, 1.04; 1.19, 1.05, 1.06; 1.16, 1.14, 1.12 |
| D | `lossless` | c56d586 | 0.97, 1.00 | 0.72, 0.76 | 0.48 | 0.90, 0.88, 0.92; 0.98, 0.98, 0.96; 1.02, 1.00, 1.00 |
| D | `lossless` | cc88097 | 0.83, 0.93 | 0.67, 0.73 | 0.41 | 0.79, 0.76, 0.79; 0.85, 0.82, 0.84; 0.86, 0.88, 0.93 |
| D | `int8` | c56d586 | 0.89, 0.92 | 0.66, 0.70 | 0.41 | 0.86, 0.87, 0.83; 0.90, 0.90, 0.89; 0.94, 0.89, 0.92 |
| D | `int8` | cc88097 | 0.53, 0.63 | 0.42, 0.52 | 0.33 | 0.57, 0.56, 0.59; 0.51, 0.48, 0.49; 0.54, 0.50, 0.63 |
| D | `int2` | cc88097 | 0.49, 0.56 | 0.39, 0.44 | 0.31 | 0.54, 0.52, 0.56; 0.49, 0.48, 0.49; 0.44, 0.47, 0.49 |
| D | Secure | c56d586 | 1.42, 1.51 | 0.98, 1.01 | 0.81 | 1.67, 1.34, 1.42; 1.47, 1.51, 1.30; 1.77, 1.43, 1.42 |
| D | Secure | cc88097 | 0.85, 0.90 | 0.68, 0.74 | 0.59 | 1.03, 0.90, 0.87; 0.91, 0.84, 0.84; 0.88, 0.85, 0.83 |

- Every steady round of cc88097 was faster than every one of the older commits on C at once with `lossless` and `int8`, and on D with `int8` and secure aggregation. 805bf59 did not run the spread case. On D, `lossless` was faster than c56d586 in each pair of runs, but drifted from 0.76 to 0.93 s.
- **C at once costs more CPU time than on c56d586:** 43% more with `lossless`, 58% with `int8` and 17% with secure aggregation. On D and on C spread it costs less.
- **Secure aggregation on C at once has two speeds.** Four steady rounds took about 2.0 s, and two took 2.9 and 3.1 s, against a worst round of 2.9 s for c56d586. The cause was not investigated. Spread, its first round is 0.6 s slower than that of c56d586.
- First rounds on C at once take 0.2 to 0.8 s longer than steady ones. With `lossless` and `int8`, their commits are no faster than those of c56d586 beyond the noise.
- Ten of the twelve targets are missed. `int2` just meets those of D and of C spread.

#### G and idle peers

G ran once per encoding, `lossless` first, and [measurements-of-cc88097.md](measurements-of-cc88097.md#g-on-one-machine) has the figures. c56d586 was not run beside it. It took 42 to 55 s earlier, so **the 34 and 48 s of `lossless` are no clear gain**, although a peer's CPU time fell from 1.1 to 0.8 s. The first `int2` round took 19 s here, and [38 s](crowded-machine.md#runs) on a fresh machine. The `lossless` run had just used this machine's memory, which fits that entry's guess about the first use of pages.

`benchmarks.idle_peers` gave a mean of 4.4 ms per second with `--peers 60`, and 2.8 with `--peers 1000 --parameters 100000`. The busiest peers used 8.7 and 19.

#### Real training

`python -m benchmarks.trained_rounds --peers 250 --rounds 3`, alternating. Cells have one value per run.

| Version | Seconds per round | Peer's CPU seconds | Trainer's CPU seconds | CPU seconds that the hypervisor withheld |
|---|---|---|---|---|
| c56d586, `lossless` | 10.8, 10.7, 10.1 | 0.66, 0.65, 0.65 | 0.33, 0.31, 0.33 | 3, 13, 7 |
| cc88097, `lossless` | 9.1, 8.8, 11.1 | 0.47, 0.58, 0.60 | 0.28, 0.34, 0.34 | 0, 14, 52 |
| cc88097, `int2` | 5.6 | 0.39 | 0.28 | 0 |

With `lossless` the median is 15% shorter, but **the third run was slower than every run of c56d586**. `int2` took half the time, in one run. The base models' AUC rose from 0.556 to 0.945 with `lossless`, and to 0.946 with `int2`.

#### Operations

The commands were `benchmarks.hand_over --compression lossless --rounds 3`, `benchmarks.operations --parameters 5000000 200000000 --link-mbit 1000` and `benchmarks.ledger_length --rounds 500 5000`, once each and without an older version. The catch-up of 800 MB took 1.34 times the link's time, against a target of 1.2 and [1.29 for release 0.2.0](earlier-measurements.md#other-operations) on another machine. That of 20 MB took 2.6 s, although the wiped peer of `ledger_length` needs 1.1 s on loopback. The difference was not investigated.

### Workloads C and D on f663d68

f663d68 alternated with c56d586, 805bf59 and 871517a on one idle virtual machine with 32 AMD EPYC cores. All ran under the benchmark of f663d68 with `--rounds 3`, the old ones through `--program` with their own `Client`. 871517a lacks modules that the benchmark imports, so it had the client of c56d586.

**Only `lossless` on C has the three alternating runs that a comparison should have.** The seven spread cases ran once, at the same time in separate namespaces and 7 s apart, so one could close a round while another checked its models. The host was busy during the second runs on C, most visibly for `int8` and secure aggregation. Inclusion was 100%, and every run passed its checks. A pair is the median and the worst round.

| Workload | Encoding | Version | Runs | Last adoption | Commit | CPU seconds per peer | First round's last adoption |
|---|---|---|---|---|---|---|---|
| C, at once | `lossless` | 871517a | 2 | 3.63, 3.80 | 3.41, 3.53 | 1.19, 1.41 | 3.36, 3.38 |
| C, at once | `lossless` | 805bf59 | 2 | 2.85, 3.44 | 2.46, 3.01 | 1.34, 1.48 | 2.93, 3.15 |
| C, at once | `lossless` | c56d586 | 3 | 3.03, 3.27 | 2.65, 2.71 | 0.70, 0.74 | 2.99, 3.29 |
| C, at once | `lossless` | f663d68 | 3 | 2.58, 2.98 | 2.41, 2.83 | 1.00, 1.05 | 2.76, 2.78 |
| C, at once | `int8` | c56d586 | 2 | 1.80, 2.17 | 1.48, 1.71 | 0.56, 0.88 | 1.89, 2.11 |
| C, at once | `int8` | f663d68 | 2 | 1.37, 1.63 | 1.18, 1.26 | 0.83, 0.97 | 1.53, 1.70 |
| C, at once | `int2` | f663d68 | 2 | 0.70, 0.78 | 0.58, 0.64 | 0.46, 0.48 | 0.68, 0.70 |
| C, at once | Secure | c56d586 | 2 | 3.24, 3.48 | 2.69, 2.98 | 1.07, 1.91 | 3.06, 3.75 |
| C, at once | Secure | f663d68 | 2 | 2.45, 3.16 | 2.22, 3.00 | 1.16, 1.32 | 3.00, 3.17 |
| C, spread | `lossless` | c56d586 | 1 | 2.06, 2.06 | 1.75, 1.76 | 2.14, 2.14 | 1.92, 1.92 |
| C, spread | `lossless` | f663d68 | 1 | 1.90, 2.01 | 1.71, 1.83 | 2.00, 2.00 | 1.76, 1.76 |
| C, spread | `int8` | c56d586 | 1 | 1.29, 1.31 | 0.99, 1.02 | 1.90, 1.95 | 1.61, 1.61 |
| C, spread | `int8` | f663d68 | 1 | 0.97, 1.02 | 0.77, 0.80 | 1.71, 1.73 | 1.09, 1.09 |
| C, spread | `int2` | f663d68 | 1 | 0.68, 0.69 | 0.51, 0.52 | 1.32, 1.40 | 0.76, 0.76 |
| C, spread | Secure | c56d586 | 1 | 1.98, 2.06 | 1.55, 1.65 | 2.42, 2.48 | 1.99, 1.99 |
| C, spread | Secure | f663d68 | 1 | 1.99, 1.99 | 1.69, 1.69 | 2.30, 2.31 | 2.77, 2.77 |
| D | `lossless` | 871517a | 2 | 1.22, 1.26 | 1.06, 1.10 | 0.61, 0.61 | 1.30, 1.36 |
| D | `lossless` | 805bf59 | 2 | 1.01, 1.04 | 0.83, 0.86 | 0.57, 0.59 | 1.04, 1.04 |
| D | `lossless` | c56d586 | 2 | 0.89, 0.89 | 0.66, 0.68 | 0.48, 0.48 | 0.94, 0.95 |
| D | `lossless` | f663d68 | 2 | 0.76, 0.79 | 0.63, 0.66 | 0.43, 0.45 | 0.85, 0.89 |
| D | `int8` | c56d586 | 2 | 0.83, 0.84 | 0.59, 0.60 | 0.41, 0.42 | 0.82, 0.85 |
| D | `int8` | f663d68 | 2 | 0.55, 0.56 | 0.44, 0.46 | 0.35, 0.37 | 0.56, 0.58 |
| D | `int2` | f663d68 | 2 | 0.53, 0.57 | 0.42, 0.43 | 0.34, 0.35 | 0.54, 0.56 |
| D | Secure | c56d586 | 2 | 1.26, 1.30 | 0.92, 0.96 | 0.74, 0.74 | 1.72, 1.79 |
| D | Secure | f663d68 | 2 | 0.91, 0.96 | 0.76, 0.79 | 0.62, 0.66 | 1.08, 1.10 |

- On D, every steady round of f663d68 was faster than every one of the older commits with the same encoding.
- On C, `lossless` is no longer slower than 805bf59 in the median, but the ranges overlap. 805bf59 did not run the spread case.
- **The gain on C costs CPU time:** at once, 40 to 50% more than c56d586 with `lossless` and `int8`. Smaller requests explain a part ([link-utilization.md](link-utilization.md)).
- **Secure aggregation on C has no clear gain.** At once the ranges overlap. Spread, the steady rounds are equal, and the first round is 0.8 s slower.
- All twelve targets for C and D are missed.

### hivemind

hivemind 1.1.12 with `Uniform8BitQuantization`, parts of 128 KiB and NumPy 2.2.6 alternated with 6488f1f on another such machine. The method is that of [the earlier comparison](#hivemind-1), with a timeout of 60 s per run.

| Last adoption: median, worst (runs) | C, at once | D |
|---|---|---|
| hivemind | 3.35, 4.05 (2; a third timed out in its first round) | 2.32, 2.58 (2) |
| Its rounds with a wrong result, first rounds included | 8 of 8, at 2 to 7 sites | 1 of 8, at 1 site |
| `int8` | 1.25, 1.61 (3) | 0.64, 0.83 (2) |
| `int2` | 0.77, 0.81 (2) | 0.59, 0.67 (2) |

Both encodings take less than half of hivemind's time, also against its faster medians of the earlier comparison.

### Workload A on f663d68

Three alternating runs of two rounds on 40 machines, each version with its own client. Cells are ranges over the runs.

| Encoding | Version | First commit | Commit | Last adoption | CPU seconds per peer |
|---|---|---|---|---|---|
| `lossless` | c56d586 | 11.2 to 11.8 | 10.8 to 11.5 | 15.7 to 20.9 | 13.2 to 13.4 |
| `lossless` | f663d68 | 11.7 to 12.6 | 10.4 to 11.1 | 12.3 to 14.3 | 11.6 to 12.0 |
| `int8` | c56d586 | 6.1 to 6.4 | 5.3 to 5.6 | 9.3 to 10.3 | 9.0 to 9.3 |
| `int8` | f663d68 | 6.3 to 6.5 | 5.2 to 5.5 | 6.6 to 7.3 | 8.0 to 8.3 |

The gain is in the adoption. The commit has not moved beyond the noise, and the first one of `lossless` is 0.5 to 0.9 s slower. Secure aggregation committed after 12.6 s in one run, against 9.8 s for 183de2f on other machines; it now sends 0.80 model sizes instead of 0.67.

### cc88097 on separate machines

128 virtual machines with 4 AMD EPYC cores, 1 Gbit/s and a round trip of 50 ms ran I. Then 40 of them ran A and F with `lossless` and `int2`, and another 40 with `int8` and secure aggregation. Every machine used the native modules. The peers of cc88097 wrote debug logs. Every run is listed, with one value per round. Inclusion was 100% and the checks passed, except where stated.

#### A against c56d586

The versions alternated three times, each with its own client.

| Encoding | Version | Commit | Median adoption | Last adoption | Slowest submit call | CPU seconds | MB | M sent |
|---|---|---|---|---|---|---|---|---|
| `lossless` | cc88097 | 9.97; 9.59 | 10.2; 9.8 | 10.6; 11.1 | 2.9; 2.9 | 11.1; 10.3 | 456; 485 | 1.24; 1.25 |
| `lossless` | cc88097 | 10.17; 9.44 | 10.4; 9.6 | 10.9; 9.9 | 2.8; 2.1 | 11.1; 10.3 | 451; 477 | 1.22; 1.26 |
| `lossless` | cc88097 | 10.37; 9.35 | 10.6; 9.6 | 11.0; 10.0 | 3.3; 2.2 | 10.9; 10.4 | 460; 481 | 1.22; 1.23 |
| `lossless` | c56d586 | 14.39; 10.76 | 17.8; 13.5 | 25.0; 15.1 | 13.2; 4.8 | 16.5; 12.9 | 452; 467 | 1.20; 1.26 |
| `lossless` | c56d586 | 11.88; 10.75 | 15.5; 13.5 | 20.5; 15.4 | 11.1; 5.2 | 15.5; 13.1 | 442; 456 | 1.20; 1.28 |
| `lossless` | c56d586 | 13.38; 10.69 | 16.7; 13.5 | 21.9; 17.2 | 12.1; 6.6 | 16.5; 13.1 | 440; 455 | 1.20; 1.26 |
| `int8` | cc88097 | 5.57; 4.45 | 5.8; 4.6 | 6.9; 5.7 | 3.1; 2.2 | 7.8; 7.5 | 440; 458 | 0.50; 0.51 |
| `int8` | cc88097 | 4.70; 4.18 | 4.9; 4.4 | 6.4; 5.3 | 3.3; 2.2 | 8.4; 7.4 | 446; 464 | 0.52; 0.52 |
| `int8` | cc88097 | 4.75; 4.28 | 5.0; 4.5 | 6.2; 4.8 | 2.9; 1.9 | 8.0; 7.0 | 441; 460 | 0.50; 0.53 |
| `int8` | c56d586 | 6.88; 5.43 | 10.3; 7.9 | 12.8; 10.9 | 4.9; 3.5 | 12.1; 9.6 | 440; 457 | 0.55; 0.53 |
| `int8` | c56d586 | 6.63; 5.60 | 10.2; 8.2 | 13.0; 9.7 | 5.1; 3.7 | 11.9; 9.5 | 439; 456 | 0.51; 0.51 |
| `int8` | c56d586 | 6.81; 5.46 | 10.3; 7.9 | 13.5; 10.1 | 5.5; 3.4 | 11.8; 9.6 | 444; 461 | 0.53; 0.51 |
| `int2` | cc88097 | 3.08; 2.46 | 3.3; 2.7 | 4.3; 3.7 | 2.1; 1.8 | 6.2; 5.3 | 273; 281 | 0.13; 0.13 |
| `int2` | cc88097 | 2.63; 2.58 | 2.8; 2.8 | 4.1; 3.7 | 2.0; 1.9 | 6.5; 5.5 | 269; 277 | 0.13; 0.13 |
| `int2` | cc88097 | 2.83; 2.41 | 3.0; 2.6 | 4.7; 3.7 | 2.1; 1.7 | 6.9; 5.3 | 271; 276 | 0.13; 0.13 |
| Secure | cc88097 | 12.98; 7.32 | 13.2; 7.6 | 14.5; 8.6 | 5.3; 4.1 | 15.3; 10.5 | 1081; 1079 | 1.06; 0.77 |
| Secure | cc88097 | 10.34; 7.16 | 10.6; 7.4 | 11.3; 8.3 | 3.2; 4.5 | 14.0; 10.5 | 1080; 1080 | 1.02; 0.76 |
| Secure | cc88097 | 11.31; 7.23 | 11.5; 7.5 | 12.0; 8.3 | 4.3; 3.5 | 13.5; 10.4 | 1080; 1080 | 1.02; 0.77 |
| Secure | c56d586 | 14.96; 8.84 | 18.4; 11.1 | 21.7; 14.8 | 9.1; 5.2 | 19.5; 13.5 | 1032; 1052 | 0.81; 0.67 |
| Secure | c56d586 | 13.59; 9.04 | 17.0; 11.4 | 19.9; 13.7 | 8.8; 4.7 | 17.2; 13.6 | 1036; 1059 | 0.67; 0.67 |
| Secure | c56d586 | 15.99; 9.15 | 19.5; 11.5 | 21.1; 12.9 | 10.2; 5.2 | 21.3; 13.7 | 1042; 1062 | 0.98; 0.67 |

- Every commit and adoption of cc88097 was faster than every one of c56d586 with the same encoding and round. The median steady commit fell by 12% with `lossless`, 22% with `int8` and 20% with secure aggregation, and the last adoption by 35, 48 and 39%.
- **Worse than c56d586:** a secure round sends 0.77 M instead of 0.67, and a peer has about 20 MB more memory with `lossless` and secure aggregation.
- CPU time fell by about 22%, and misses every target.
- One `lossless` run with `--step-scale 0.1` was stopped in its second round, so its checks were not reported. Its first round committed after 14.3 s, and the last adoption came after 18.9 s.

#### F

The rounds are the first, a paused owner, a cut-off leader and a killed leader: `--rounds 4 --fault 2:pause:owner --fault 3:cut:leader --fault 4:kill:leader`. Each victim had caught up before the next round. Every fault preceded the commit, and the victim's update was excluded.

| Encoding | Commit | Median adoption | Last adoption | Slowest submit call | CPU seconds | MB | M sent |
|---|---|---|---|---|---|---|---|
| `lossless` | 9.72; 13.02; 11.59; 11.67 | 9.9; 13.2; 11.8; 11.9 | 10.7; 15.8; 13.6; 14.1 | 3.1; 3.1; 2.6; 5.2 | 11.3; 13.0; 12.9; 12.3 | 458; 491; 509; 505 | 1.22; 1.52; 1.59; 1.51 |
| `int8` | 4.35; 6.81; 7.02; 6.56 | 4.6; 7.0; 7.2; 6.8 | 5.3; 9.6; 7.5; 7.0 | 2.1; 2.2; 2.1; 2.1 | 7.2; 10.9; 8.8; 8.9 | 438; 458; 459; 469 | 0.50; 0.77; 0.77; 0.78 |
| `int2` | 4.27; 4.80; 4.94; 4.54 | 4.5; 5.0; 5.1; 4.8 | 7.4; 8.0; 7.9; 6.9 | 3.6; 2.1; 1.9; 3.1 | 8.3; 6.5; 7.2; 7.0 | 275; 281; 284; 284 | 0.13; 0.16; 0.20; 0.19 |
| Secure | 11.44; 9.00; 9.25; 9.11 | 11.7; 9.2; 9.5; 9.3 | 12.7; 9.7; 10.4; 10.4 | 5.0; 3.9; 3.8; 3.3 | 14.3; 11.3; 10.6; 10.7 | 1074; 1076; 897; 895 | 1.02; 0.80; 0.81; 0.80 |

With `lossless` and the paused owner, the leader sealed the new list about 2.3 s after the fault, and the last sum came 3.7 s later. With the cut-off leader it came 1.9 s later. The first round of `int2` took 4.3 s, against 2.6 to 3.1 in A, because one submit call took 3.6 s.

#### I

| Encoding | Commit | Median adoption | Last adoption | Slowest submit call | CPU seconds | MB | M sent |
|---|---|---|---|---|---|---|---|
| `lossless` | 11.93; 10.65 | 12.2; 10.9 | 14.6; 11.9 | 4.6; 3.7 | 12.8; 10.6 | 458; 483 | 1.28; 1.29 |
| `int8` | 8.74; 6.66 | 9.0; 6.9 | 10.1; 9.3 | 4.4; 2.4 | 8.5; 8.0 | 448; 463 | 0.56; 0.58 |
| `int2` | 4.74; 3.93 | 5.0; 4.2 | 5.9; 5.6 | 3.4; 2.2 | 6.5; 5.7 | 353; 358 | 0.18; 0.19 |
| Secure | 13.93; 12.29 | 14.2; 12.6 | 15.7; 14.4 | 5.4; 6.0 | 15.8; 12.8 | 1087; 1108 | 1.07; 1.05 |

**`int8` was slower than on d9f16fc,** which took 6.6 s and then 5.6 on other machines ([groups.md](groups.md)). Its second round's median sum was ready 0.2 s after the seal, and the last after 2.9 s. The cause was not found. The other encodings were faster than on d9f16fc, except for the first rounds of `lossless` and `int2`.

#### 1,000 peers with churn

One run on 20 machines with 8 cores; [measurements-of-cc88097.md](measurements-of-cc88097.md#on-20-machines) has its rounds. **The median commit of 8.3 s is worse than c56d586's 7.2,** which was measured on other machines with another fault schedule. The worst round is 14.1 s against 20.4, and the busiest peer sent 7.7 M against 13. Without churn, 32b10f5 took 2.7 s for a quiet round, 6.1 for the first, 5.1 for ten kills, 9.8 for the leader's machine and 14.5 for the pause. One run cannot separate the churn, the machines, the debug logs and the code.

- The hypervisor withheld 37% of the demanded CPU time from two machines, and 2 to 11% from the others. Peers of those two were often among the last to gather.
- The five rounds that took over 8 s each had 70,000 to 130,000 requests refused with "the model of the merge is not held", and retried. The other two had few. The cost of these requests was not measured.
- A site that waits for its admission requests model chunks about 17 times per second, and is refused each time: 75,000 requests in all.
- Two of the 6,000 or so timely updates were excluded as `upload_too_slow`.

#### B, E, H and larger inputs on 8 machines

One run each, with debug logs; all checks passed. B used `--spread-seconds 21`. Cells are the first and the second round.

| Case | Commit | Last adoption | CPU s | M sent |
|---|---|---|---|---|
| H `lossless` | 10.6, 10.2 | 12.6, 12.7 | 11.1, 10.1 | 1.08, 1.15 |
| H `int8` | 3.8, 3.6 | 4.1, 4.1 | 6.4, 6.2 | 0.45 |
| H `int2` | 2.7, 2.7 | 3.0, 3.0 | 5.5, 5.3 | 0.11 |
| H secure | 11.3, 7.6 | 14.1, 10.2 | 18.8, 13.6 | 1.07, 0.79 |
| B `lossless` | 5.9, 6.2 | 6.4, 6.7 | 10.3, 10.1 | 1.23, 1.32 |
| B `int8` | 3.1, 3.0 | 3.5, 3.8 | 7.0, 7.0 | 0.50, 0.55 |
| `--step-scale 0.1` | 9.6, 9.9 | 10.3, 10.2 | 11.7, 11.3 | 1.28, 1.36 |
| 1 billion parameters, `int8` | 22.9, 23.7 | 27.5, 32.2 | 38.9, 42.1 | 0.45 |

Five times the parameters took 6.5 times as long as H with `int8`, which is worse than linear. The submit call took 8.9 s in the median and 15.1 s at most. The machines had 16 GB for models of 4 GB, so page reclaim is the likely cause; it was not traced.

E had 4 links of 1,000 Mbit/s, 3 of 100 and 1 of 30, and one straggler. **Two mistakes in that setup:** the fast sites were no majority, so each commit waited for a download at 100 Mbit/s, unlike in E; and the secure round's interval was shorter than the slowest site's first upload. That site held most samples.

| Round | Commit after the deadline | The slowest site's upload; download | Inclusion |
|---|---|---|---|
| `int2`, 40 s | 2.7 | 15.0; 12.7 | 100% |
| The next, with a paused leader | 6.1 | 22.3; 16.1 | 100% |
| `int8`, 82 s | 15.8 | 54.9; 54.4 | 100% |
| Secure, 140 s | 22.9 | unfinished; 60.9 | 34% |

#### B and E on one machine

d2b9e61 on an idle machine with 32 cores, with rate-limited namespaces and no delay. One run each; the checks passed.

| Case | Commit: first; second round | Last adoption | Inclusion |
|---|---|---|---|
| B `int2`, 8 sites, 800 MB, spread over 14 s | 1.8 | 2.7 | 100% |
| B secure, the same | 14.9; 8.5 | 15.4; 9.2 | 100% |
| E `lossless`, 40 sites, 80 MB, rounds of 22 s | 0.3; 0.8 | 13.7; 13.8 | 100%; 42% |

Secure B is no faster than workload A, and misses its 5 s; that was not traced. E's interval was too short for a second round, in which a site at 30 Mbit/s needs 14 s for its download and 14 s for its upload.

#### The refused requests of 1,000 peers

Each slow round had about 100 requests per peer refused with "the model of the merge is not held". In rounds 1, 3, 5 and 7 the leader sealed a second list, after `upload_too_slow` or `upload_incomplete`, and the largest bursts coincide with those changes. So they are mostly the waiting requests of an abandoned merge, and the cost is the repeated merge. No healthy leader was replaced in that run. Whether 32b10f5 would have been faster on those machines is not known.

### Workloads B, E, F and H on earlier commits

B, E and H were not repeated on cc88097. B, F and H are from f663d68.

#### B, F and H: spread submissions, faults and slow disks

Variants of workload A, one round each, with `int8` unless stated. A fault occurs 2 s into the round, and may add 3 s to A's commit.

| Case | Commit | Target |
|---|---|---|
| B: submissions spread over 60 s, a first round | **3.4** | 2.5 |
| F: the leader is killed | 7.0 | 8.3 |
| F: the leader is cut off | 7.7 | 8.3 |
| F: an owner is paused | 7.3 | 8.3 |
| H: disks of 125 MiB/s | **5.6** | 4.8 |
| H with `int2` | **3.3** | 2.5 |

With `int2` on 13fbbbf, a fault added up to **3.5** s, in a run that ended before its checks.

#### E: uneven links, on 6d138a8

800 MB on 40 machines with 4 cores: 22 links of 1,000 Mbit/s, 14 of 100 and 4 of 30, with 10% stragglers. One run each, of three rounds with `int2` and one with `int8`. The cells cover all rounds, and the worst site at 30 Mbit/s.

| Figure | `int8` | `int2` | Targets |
|---|---|---|---|
| Commit after the deadline | 2.3 | 0.5 to 1.5 | 4, 2.5 |
| Upload plus download | **116** | 28.3 to 29.9 | 115, 32 |
| The trainer waits, from its submit call to its adoption | 128 | 31 to 36 | |
| Training share of a 600 s round, computed from that wait | 79% | **94.1 to 94.9%** | none, 95% |

## Release 0.2.0

Commit 183de2f was timed against the release 805bf59, the first complete version 871517a, gloo (torch 2.13.0) and hivemind 1.1.12. Each run has 40 sites and a model of 20 MB.

### Method

There were two series, each on a fresh, otherwise idle virtual machine with 32 AMD EPYC cores, 128 GB and Python 3.11. Within a series the systems alternated, three times each. Compare rows of one series only: the same commit took 0.87 s on D in the first and 0.95 s in the second.

```sh
RUN="python -m benchmarks.close_round"
$RUN --link-mbit 100 --rounds 4                        # C, at once
$RUN --link-mbit 100 --rounds 4 --spread-seconds 60    # C, spread
$RUN --rounds 5                                        # D
# Variants: --compression int8, --secure-aggregation, --program OLD/.venv/bin/swarmledger
python -m benchmarks.gloo_all_reduce --link-mbit 100 --rounds 4
python -m benchmarks.gloo_all_reduce --rounds 5
```

The old commits' own benchmarks use a model of 12 vectors, and the current one uses matrices and biases. The old peers therefore ran under the benchmark and the `Client` of 183de2f, through `--program`, so that all versions had the same model, updates and checks.

**The spread workload ran once**, with its four variants at the same time in separate network namespaces. They started 15 s apart and ended 13 to 20 s apart, so one variant's round closed while the others were collecting. Its CPU seconds cover a round of over 60 s.

A pair is the median and the worst round over all runs, in seconds. CPU seconds are those of each round's median peer. Inclusion was 100% in every round of every swarmledger run, and every run passed its checks.

### First series: against the release and gloo

| Workload | System | Steady rounds | Last adoption | Commit | CPU seconds per peer | First round's last adoption |
|---|---|---|---|---|---|---|
| C, at once | 805bf59 | 9 | 2.71, 3.48 | 2.46, 3.31 | 1.31, 1.38 | 2.77, 2.85 |
| | `lossless` | 9 | 2.89, 2.99 | 2.56, 2.71 | 0.70, 0.78 | 3.25, 3.31 |
| | `int8` | 9 | 1.57, 1.66 | 1.36, 1.45 | 0.50, 0.53 | 1.64, 1.64 |
| | Secure aggregation | 9 | 2.23, 3.09 | 1.93, 2.56 | 0.89, 1.05 | 2.67, 2.75 |
| | gloo | 9 | 3.32, 3.34 | | | 3.30, 3.31 |
| C, spread (one run) | 805bf59 | 3 | 1.66, 1.75 | 1.43, 1.44 | 2.24, 2.25 | 1.67 |
| | `lossless` | 3 | 2.04, 2.43 | 1.80, 2.21 | 2.01, 2.04 | 2.34 |
| | `int8` | 3 | 1.28, 1.36 | 1.06, 1.14 | 1.79, 1.81 | 1.53 |
| | Secure aggregation | 3 | 1.88, 1.90 | 1.50, 1.54 | 2.23, 2.35 | 1.86 |
| D | 805bf59 | 12 | 1.04, 1.19 | 0.87, 1.01 | 0.58, 0.63 | 1.03, 1.20 |
| | `lossless` | 12 | 0.87, 0.91 | 0.68, 0.71 | 0.47, 0.49 | 0.83, 0.92 |
| | `int8` | 12 | 0.77, 0.82 | 0.57, 0.61 | 0.40, 0.42 | 0.78, 0.79 |
| | Secure aggregation | 12 | 1.18, 1.26 | 0.88, 0.96 | 0.70, 0.77 | 1.55, 1.73 |
| | gloo | 12 | 0.15, 0.17 | | | 0.15, 0.16 |

### Second series: against the first complete version

| Workload | System | Steady rounds | Last adoption | Commit | CPU seconds per peer | First round's last adoption |
|---|---|---|---|---|---|---|
| C, at once | 871517a | 9 | 3.49, 3.81 | 3.34, 3.68 | 1.35, 1.45 | 3.49, 3.53 |
| | `lossless` | 9 | 2.86, 3.03 | 2.59, 2.63 | 0.73, 0.79 | 3.23, 3.42 |
| D | 871517a | 12 | 1.29, 1.44 | 1.17, 1.30 | 0.68, 0.73 | 1.35, 1.39 |
| | `lossless` | 12 | 0.95, 1.06 | 0.75, 0.86 | 0.54, 0.56 | 1.01, 1.01 |

### hivemind

One `DecentralizedAverager` per site, all in one group, with TLS and the same links. Rounds run back to back, and a round ends when the last site's `step` returns, so it includes matchmaking. Site i contributes i + 1 times one Gaussian vector. A site's result counts as wrong above a relative L2 error of 1e-5, or of 4% with `Uniform8BitQuantization`, whose runs without a wrong result had up to 2.4%. A run timed out after 25 s without a completed round.

| Workload | Encoding, `part_size_bytes` | Series | Runs | Steady rounds | Last adoption | Rounds with a wrong result, first rounds included |
|---|---|---|---|---|---|---|
| C, at once | float32, 512 KiB (default) | Both | All 6 timed out in the first round | 0 | | |
| | 8 bits, 512 KiB | First | All 3 stopped at the memory limit | 4 | 7.55, 8.04 | 2 of 7, at up to 2 sites |
| | 8 bits, 128 KiB | Second | 1 of 3 timed out in the first round | 6 | 2.77, 3.03 | 8 of 8, at 3 to 9 sites |
| D | float32, 512 KiB | First | 2 of 3 timed out in the first round | 4 | 1.89, 2.09 | 4 of 5, at up to 2 sites |
| | 8 bits, 512 KiB | First | All 3 stopped at the memory limit | 7 | 1.85, 9.51 | 2 of 10, at 1 site |
| | 8 bits, 128 KiB | Second | All 3 completed | 12 | 1.99, 2.96 | 4 of 15, at 1 site |

The causes of the timeouts and of the wrong results, whose errors reached 23%, were not investigated. A longer timeout might have let some runs complete.

Three mistakes in the setup:

- With NumPy 2.4.6, 8-bit rounds were fast, but every site's result was wrong and the log showed no error. hivemind's decoder calls `int` on a one-element array, for which that NumPy raises `TypeError`. The measurements use NumPy 2.2.6.
- The measuring script's own limit of 55 GB, on the sum of all processes' anonymous RSS, ended every 8-bit run of the first series after 2 to 4 rounds. These are no failures of hivemind. The second series allowed 90 GB.
- `part_size_bytes` counts compressed bytes, so the default divides the 8-bit model into only 10 parts. 128 KiB gives the 39 parts that float32 has, and is much faster on C. The comparisons below use hivemind's faster setting.

### Results

| Last adoption, median | `lossless`: target, measured | `int8`: target, measured |
|---|---|---|
| C, at once | 2.4, 2.89 | 1.1, 1.57 |
| C, spread | 1.4, 2.04 | 0.7, 1.28 |
| D | 0.7, 0.87 | 0.7, 0.77 |

- All six targets are **missed**.
- **`lossless` is slower than the release on C.** At once, the median is 0.18 s higher; the steady rounds' ranges overlap, but the first rounds' do not. Spread, it is 0.38 s higher, and every round of the one run was slower than every round of the release. The cause was not investigated.
- On D, `lossless` takes 17% less time than the release. It uses 47% less CPU time on C at once, and 19% less on D.
- `int8` should take at most half the time of hivemind's 8-bit averaging. On D it takes 42%. On C it takes 57%, which **misses** that target; this ratio is across the two series.
- Flower's SecAgg+ was not run.

### Workloads A, E and F

These ran on 40 virtual machines with 4 cores. On A, 805bf59 alternated with 183de2f three times. One machine was lost after the third run of 805bf59, and its replacement took part in the third runs of 183de2f. 871517a, gloo, E and F ran once each on the same machines, because they take minutes.

| Median, worst | 871517a | 805bf59 | `lossless` | `int8` | Secure |
|---|---|---|---|---|---|
| A: commit | 50.3 | 12.6, 14.0 | 11.0, 11.4 | 5.7, 6.1 | 9.8, 10.1 |
| A: last adoption | 53.8 | 18.1, 19.1 | 15.0, 16.3 | 8.4, 9.6 | 12.6, 13.6 |
| A: first commit | 60.9 | 13.9 to 15.7 | 12.6 to 13.4 | 6.8 to 7.8 | 14.5 to 21.1 |
| A: CPU seconds; GB | 34.7; 2.26 | 18.7; 1.12 | 12.5; 0.46 | 8.7; 0.46 | 12.7; 1.06 |
| A: median submit call | 5.4 | 1.2 | 3.4 | 2.5 | 3.2 |
| E: first commit; last adoption | | 9.2; 161 | 9.8; 152 | 7.6; 66 | see below |
| F: worst commit | | 15.6 | 11.6 | 8.7 | 16.0 |

The submit call is longer than in the release, because it now includes the encoding and overlaps the scatter. On C spread, the reduce ends at the same time as in the release, but the first gather ends 0.5 s later instead of 0.2 s. The release had moved the chunks of the last two sites, and this commit only those of the last. Whether that is the cause was not tested.

The first `int8` run of E ended without its checks: in the third round the paused owner answered its trainer with 408, which the benchmark did not retry. A second run passed them, with commits of 8.3 s and, with the paused owner, 5.5 s.
