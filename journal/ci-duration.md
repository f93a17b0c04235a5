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
