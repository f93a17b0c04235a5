# The duration of `.ci/run`

## Problem

Release 0.4.0 ran its checks one after the other, in 28 minutes on 32 cores. The target is 15. Each row is one run.

| Arrangement | Minutes | CPU minutes | Result |
|---|---|---|---|
| All jobs at once, before the checked merges and the consortium | 16 | 440 | A test of 100 simulator schedules exceeded its timeout of 600 s. |
| The same with those features, beside other work | 30 | 620 | Six tests on real peers failed, and the four that were repeated alone passed. |
| The decisions below, on an otherwise idle machine | 18 | 446 | Three failures, which were two bugs and a race in a fixture |

## Decisions

- **The tests on real peers start after the simulator.** It saturates every core, and those tests have deadlines. It runs during the installation of PyTorch, so the wait is short.
- **100 schedules run in four processes,** with the same seeds and assertions.
- **Tests use one OpenMP thread.** Under load, 513 steps of a tiny model took 590 s with 32 spinning threads.

## Wrong guess

A lower priority for the simulator would protect the real peers. Its own tests then exceeded their timeouts.

## From 19 minutes toward 15

With the features of 0.5.0, a run took 19.3 minutes: about 10 for the simulator job, and then 9.5 for the slow tests. The figures below are from single tests on a busy machine, and from one run of most of the simulator job.

| Change | Measured alone |
|---|---|
| Debian's Python instead of pyenv's, which has no profile-guided optimization | Six schedules take 7.5 s instead of 9.1, with the same checksum. conda-forge's takes 7.3 s. |
| A planted bug tries four seeds at a time, in parallel. | `earlier_sums_forgotten` took 182 s serially. It started late, so the job ended with most cores idle. |
| The sanitizer tests share one build per flag. | Three builds of 28 CPU seconds instead of twelve |
| The codecs' sanitizer test has three shards. | Not timed alone. A test of 55 s took 170 to 300 s beside the others, so the longest one bounds the job. |
| The differential tests run on the workers of the short tests, once those have ended. | At 4 to 6 s each, the 212 cases of the matrix leave the slow tests' workers. They have no deadlines, and the peak number of workers is the same. |
| The model check has 17 jobs instead of 8. | Not timed. It then uses the cores while the environments are installed. |

Debian's Python refuses a negative size in a tar header with another message, which its test now accepts too.

These gained too little:

- The simulator's profile is flat. No function has more than 1.6% of the time.
- `malloc_context_size=0` shortens a sanitizer test from 57 to 55 s.
- A higher threshold of the garbage collector does not measurably shorten a peer's imports, which take 0.6 s.
- Compiling Spin's verifiers with `-O0` saves 1.5 s for each counterexample, but would slow the long searches.

## `make test`

On two cores of a fresh clone it took 34.5 minutes and 61 CPU minutes, half of them in the simulator and the merge. Its longest test took about a minute. That run found a test that failed without PyTorch, which the CI cannot notice because it installs PyTorch first.
