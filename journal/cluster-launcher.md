# Creating and starting many peers on one machine

All figures are from one 32-core machine that ran other tests at the same time, with a 16 kB model. Variants were timed alternately, three times each, and every run is listed.

## Problem

1,000 peers must start in under two minutes and fit in 80 MB each. Every peer has to be a real process with its own sockets and directory.

## Starting peers

100 peers on 8 cores, until every API answers. Memory is the proportional set size per peer at that moment.

| Option | Start (s) | Memory (MB) | Stop (s) |
|---|---|---|---|
| One `swarmledger run` per site | 44.0, 37.6, 41.7 | 55.1, 54.7, 54.6 | 5.4, 5.4, 5.2 |
| Import once, `gc.freeze()`, fork | 18.5, 17.8, 17.7 | 22.1, 22.8, 22.1 | 0.6, 0.6, 0.7 |

Forking was chosen. The gain of `gc.freeze()` alone was not measured. Both rows used ml_dtypes 0.7.0 and no cached bytecode for this package, which burdens the first row more.

Forking needs a launcher without threads, so it polls the APIs in sequence and OpenBLAS is limited to one thread. A paused peer cannot notice that its parent died, so the kernel kills it (`PR_SET_PDEATHSIG`) instead of a watcher thread.

## Creating sites

The first guess was that `cluster init` waits for fsync, so it used 32 threads. It used more CPU time than wall time instead: a site is hundreds of short system calls, and each one hands over the GIL.

| 1,000 sites | Wall time (s) | CPU time (s) |
|---|---|---|
| 32 threads | 22.0, 23.8, 24.4 | 50, 62, 60 |
| 8 processes | 7.9, 8.3, 9.1 | 30, 33, 34 |

The second row also stopped re-reading each `peer.toml`. Hard links would save the model copies, but one corrupt file would then damage every peer, and trials would hide the real disk traffic.

## Start-up time of a command

`swarmledger log` took 1.5 s and 4.7 s of CPU time.

| Cause | Change | Effect |
|---|---|---|
| OpenBLAS starts one spinning thread per core | `OPENBLAS_NUM_THREADS=1` in the entry point | CPU time from 4.7 s to 1.7 s. Wall time did not improve (1.5 s, then 1.7 s). |
| Importing ml_dtypes 0.7.0 takes 0.84, 0.56 and 0.73 s and 8.3 MB | Exclude that release | 0.6.0 takes 0.012, 0.005 and 0.008 s and 2.8 MB. |

Importing ml_dtypes only for bfloat16 models was the alternative. It would have put a lazy dtype table into the merge rules to work around one release.

Commands are imported on demand, so `status` loads no NumPy and took 0.3 s.

## Disk space

`cluster up` demanded three models and the reserve, 61 MiB for 20 MB. The demand now adds the difference files, the
scratch beyond its memory budgets, the masked sums and the database. The first guess counted two difference files and
was 4 MiB short for `int8`: the third is deleted, but stays open for peers that fetch it. The second used the expected
size of a lossless update, and was 54 MiB short for 240 MB, so it now uses the model's size.

The peaks are the allocated blocks of the fullest data directory, with its deleted open files, sampled during five
rounds of `benchmarks.close_round`. All figures are MiB.

| Model, peers | Encoding | Peak | Demand |
|---|---|--:|--:|
| 20 MB, 6 | `lossless` | 62 | 67 |
| 20 MB, 6 | `int2` | 66 | 69 |
| 20 MB, 6 | `int8` | 80 | 83 |
| 20 MB, 6 | Secure | 85 | 87 |
| 240 MB, 4 | `lossless` | 896 | 962 |
| 240 MB, 4 | `int8` | 909 | 912 |
| 240 MB, 4 | Secure | 1,137 | 1,137 |
