# A native thread for sockets, TLS records and frames

## Problem

On workload A the links carried 60 to 80 MB/s of 120, while a peer used 1.2 of 4 cores and its machine had 1.7 idle. [link-utilization.md](link-utilization.md) and [native-batches.md](native-batches.md) had not found the cause.

Unless stated, the figures are from virtual machines with 4 AMD EPYC cores, 1 Gbit/s and a round trip of 50 ms, Python 3.11 and OpenSSL 3.0, with `python -m benchmarks.close_round --parameters 200000000 --hosts ...`. A row is one run, and a cell has its steady rounds. The hypervisors withheld 0 to 0.9 cores of a machine, so only runs on the same machines are comparable. Every run passed the benchmark's checks.

## Cause

A second process read `/proc/PID/task/PID/syscall` of the event loop's thread 250 times per second. The address of a futex tells the GIL from malloc's lock. `schedstat` gave the time in the run queue. The mean of 8 machines on daf7639, in percent of the time; the columns have different sources, so they do not add up exactly:

| Phase | MB/s received | Running | Waits for the GIL | Waits for a core | Waits for malloc | Idle in epoll |
|---|---|---|---|---|---|---|
| `lossless`, during the submission | 39 to 44 | 30 | 38 | 31 | 0 | 2 to 5 |
| `lossless`, after it | 103 to 110 | 66 to 69 | 5 to 8 | 13 | 0 | 10 to 13 |
| `int8`, during the submission | 41 to 48 | 30 to 34 | 34 to 41 | 20 to 26 | 0 | 4 to 9 |
| `int8`, during the gather | 61 to 76 | 46 to 52 | 23 to 26 | 15 | 0 | 7 to 10 |

The loop was saturated, but mostly by waiting. It slept 1,700 times per second, and each sleep cost 0.3 to 0.4 ms during a submission, because the woken thread also waited for a core while others were idle. Every release of the GIL can end in such a sleep. Python's `ssl` releases it for each record of 16 KiB, and uvloop around each system call.

| Hypothesis | Verdict |
|---|---|
| A convoy on the GIL | The cause. Its cost is latency, not CPU time, so profiles did not show it. |
| One malloc arena for all threads | No sample found the loop in its lock. |
| Copies through `MemoryBIO` | All copies were 6% of the loop's samples on one machine. |
| The pacer or the window leaves the link idle | Not while the loop was late: it was idle for under a tenth of the time. Twice the window with a larger pacer queue seemed to gain 1 s of 5.9, but the hypervisors also withheld less during that run. With the native thread it gained nothing. |
| Python per request | With that per record, a third of the loop's CPU time on one machine. It is now the limit of workload C, see below. |

## Options

| Option | Verdict |
|---|---|
| A native call that decrypts all records of one read, on the loop | Not built. It leaves several acquisitions of the GIL for each of about 2,000 socket events per second. |
| TLS calls that keep the GIL | Not built. The workers would then wait for a loop that holds it half of the time. |
| Kernel TLS | These kernels lack it, and so do many containers. |
| The OpenSSL inside `cryptography`, whose AES-GCM ran at 10 GB/s against 3 GB/s here | Not built. It would save an estimated 0.45 CPU s per `lossless` round, but is reachable only through private bindings. |
| Link our own module to OpenSSL | Not built. It needs headers to build, and a wheel would carry a copy that no distribution patches. |
| A native thread that continues on the `SSL` object of Python's handshake | **Chosen.** The loop wakes only for whole frames, and the link stays full however late the loop is. |

The module resolves 17 public functions through the loaded `_ssl` module. It learns the address of the `SSL` from the callback of `CRYPTO_get_ex_new_index`, which OpenSSL calls in `SSL_new`, so it does not depend on the layout of Python's objects. Certificates, the handshake, the records and the cipher remain those of Python's OpenSSL. If the functions are missing, or belong to another copy of the library, the callback is not called, and the peer logs that it uses the Python path. The tests of the transport run on both paths. They passed with Python 3.11 and OpenSSL 3.0, with Python 3.15 and OpenSSL 3.6, and under the address and thread sanitizers. A Python with a static OpenSSL was not run.

The price is a second implementation of the framing, and two details that a thread ahead of the loop needs. A frame above the limit suspends its stream until the loop has handled the earlier frames, because one of them may raise the limit. And a stream stops reading when 16 MiB wait for the loop, or 1 MiB for an unauthorized key.

## What it gains by itself

The same build on the same 8 machines, with the module switched off and on. The link needs 3.0 s.

| `int8` | First commit | Commit | Last adoption | CPU s | Loop: running; waits for the GIL | Native thread |
|---|---|---|---|---|---|---|
| Python | 4.70 | 4.22, 4.16 | 4.67, 4.66 | 6.6, 6.5 | 50%; 19% | |
| Native | 4.29 | 3.46, 3.48 | 3.66, 3.77 | 5.6, 6.0 | 21%; 11% | 25% |

Both rows already have one native call per batch in the submission. Before that, on other machines, the commit took 5.8 and 6.0 s.

On 20 machines, where the link needs about 8.0 s for `lossless` and 3.3 s for `int8`, on 1f2b434:

| | First commit | Commit | Last adoption | CPU s | MB/s between the start and the tail |
|---|---|---|---|---|---|
| `lossless` | 9.31 | 9.19, 9.10 | 9.53, 9.34 | 9.8 | 111 to 121 |
| `int8` | 4.58 | 4.09, 4.34 | 4.41, 4.98 | 5.8, 6.0 | 103 to 114 |
| `int2` | 2.44 | 2.37, 2.39 | 3.34, 3.21 | 4.9, 4.8 | |

The last adoption is 0.2 to 1.0 s after the commit, instead of 2 s. What remains above the link's time is a tail of 0.4 to 0.8 s, in which one or two owners still send. Theirs are the machines from which the hypervisor takes most. `int2` is limited by the submission and the reduce, not by the link. The native thread costs 1.25 CPU s per GB on these machines, and on one machine the cipher was 38% of its samples and the kernel 43%.

The pacer's `ioctl` for each link also released the GIL, 2,000 times per second with 40 members. It is now a call that keeps the GIL. That came after these runs, and was not measured by itself.

## Without a gain

The same 20 machines.

| Attempt | Commit | Verdict |
|---|---|---|
| A window of 3 instead of 2 bandwidth-delay products | `int8` 4.04, 4.19 | Within the noise |
| That, and a pacer that leaves unsent bytes out of its backlog | `int8` 4.19, 4.00 | The same, with more retransmissions |
| That window, and workers with `nice` 5 and `SCHED_BATCH` | `lossless` 9.31, 9.96 | Worse |

## Small models

On workloads C and D the thread changes nothing that could be measured. With 40 peers on one machine, whose host was too busy for wall times, the CPU seconds per peer and round were:

| | C, `lossless` | C, `int8` | C, `int2` | D, `lossless` |
|---|---|---|---|---|
| Python | 1.07 to 1.11 | 0.65 to 0.82 | 0.49 to 0.56 | 0.51 to 0.56 |
| Native | 1.14 to 1.27 | 0.61 to 0.79 | 0.46 to 0.55 | 0.50 to 0.51 |

With `int8` on C, `perf` gives the loop 0.47 s, the native thread 0.07 s and the workers 0.13 s. Three quarters of the loop's time are the interpreter. A peer sends and serves about 600 requests of 35 KB per round, which take more than half of that, and its steps a quarter. No function has more than 3%.

**Wrong guess: fewer requests would save much of that.** Requests of twice the size, in one run each on a loaded machine, took 0.57 to 0.77 instead of 0.58 to 0.84 CPU s with `int8`, and 0.87 to 0.96 instead of 0.93 to 1.00 with `lossless`. Small requests let the gather overlap the upload, so they stay. In those runs the Python path took 0.58 to 0.77 and 0.99 to 1.01 s. With `int8`, every variant needed about a third more in the third and fourth rounds than in the first two; the cause was not found.
