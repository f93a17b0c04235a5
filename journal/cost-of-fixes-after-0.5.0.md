# What the fixes after 0.5.0 cost in a round

**Question.** Each batch now runs the self-test, updates have checksums from their arrival on, and the pacer can raise its rate. What does that cost in workloads C and D?

**Method.** 0b10ace2 and fcac6b5d alternated three times on one idle machine with 32 cores. Each run was `python -m benchmarks.close_round --rounds 3` with 40 sites and 20 MB. A cell has the median last adoption in seconds without the first rounds, and the worst in parentheses. CPU is a peer's median per round, as the median of the three runs. Inclusion was 100% in every round, and every check passed.

| Workload | 0b10ace2 | fcac6b5d | CPU seconds, before and after |
|---|---|---|---|
| C, `int8` | 1.49 (1.68) | 1.53 (1.61) | 0.84, 1.03 |
| C, secure | 2.35 (2.59) | 2.69 (3.82) | 1.36, 1.50 |
| D, `lossless` | 1.06 (1.30) | 1.13 (1.49) | 0.50, 0.56 |
| D, `int2` | 0.88 (1.02) | 0.94 (1.03) | 0.51, 0.56 |
| D, secure | 1.23 (1.35) | 1.30 (1.52) | 0.80, 0.83 |

The ranges overlap in every row. The changes were not timed one by one.

The slow secure rounds of C led to a check of the pacer, which could overshoot. After that fix, C ran again in the same way. The worst secure round is still slower than on 0b10ace2.

| Workload | 0b10ace2 | a1c7607d | CPU seconds, before and after |
|---|---|---|---|
| C, `int8` | 1.49 (1.59) | 1.44 (1.48) | 0.94, 0.97 |
| C, secure | 2.53 (3.09) | 2.54 (3.46) | 1.47, 1.53 |
