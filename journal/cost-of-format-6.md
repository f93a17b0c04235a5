# What format 6 and the fixes beside it cost

a15c23ab (format 5) and a3098056 (format 6) alternated three times, on an idle virtual machine with 32 AMD EPYC cores without AVX-512. There was no warm-up. The comparison covers all commits between the two, and attributes nothing to a single fix.

## Closing a round

Each run is `python -m benchmarks.close_round --rounds 3`, with 40 sites and 20 MB. C adds `--link-mbit 100`. Every run passed its checks, and all 54 rounds had an inclusion of 100%. A cell is the median of the six later rounds in seconds, and the worst follows in parentheses.

| Workload | Commit: before | After | Last adoption: before | After |
|---|---|---|---|---|
| C, `int2` | 0.72 (0.81) | 0.77 (0.85) | 0.82 (0.90) | 0.87 (0.95) |
| C, secure | 2.13 (3.64) | 2.35 (3.40) | 2.33 (3.81) | 2.63 (3.58) |
| D, `lossless` | 0.78 (0.83) | 0.79 (0.85) | 0.90 (0.98) | 0.91 (1.03) |

These are the commits of rounds 1, 2 and 3 of each run.

| Workload | Format | First run | Second run | Third run |
|---|---|---|---|---|
| C, `int2` | 5 | 0.803, 0.714, 0.727 | 0.836, 0.811, 0.729 | 0.774, 0.714, 0.705 |
| | 6 | 0.845, 0.768, 0.846 | 0.807, 0.765, 0.757 | 0.799, 0.771, 0.774 |
| C, secure | 5 | 2.393, 3.300, 2.163 | 2.246, 2.097, 2.031 | 2.832, 3.643, 1.962 |
| | 6 | 2.404, 3.028, 2.240 | 2.852, 3.403, 1.973 | 2.561, 2.456, 2.095 |
| D, `lossless` | 5 | 0.808, 0.760, 0.783 | 0.813, 0.777, 0.756 | 0.835, 0.801, 0.825 |
| | 6 | 0.824, 0.791, 0.791 | 0.797, 0.758, 0.749 | 0.931, 0.850, 0.818 |

All three medians after the fixes lie within the earlier range.

- `int2` probably costs 0.05 s, or 7%: five of the six earlier rounds were faster than every later one. The cause was not profiled.
- The secure median rose by 10%, but those rounds vary too much to show a cost. In both versions, two of three second rounds took over 3 s.
- D shows no change.

In the first and third run of format 6, the virtual cores waited 27 and 17 s in all for the host, and 11 s in the first of format 5. The other runs waited less than 2 s. The figures of format 6 include the measurement below.

## The checks of the merge

`python -m experiments.check_cost --peers 4 --parameters 50000000 --rounds 4` ran three times, on a3098056 only. Cells are percentages of a peer's remaining CPU time.

| Check | `int8` | `lossless` | Secure |
|---|---|---|---|
| Second encoding | 6.2 to 6.4 | 12.7 to 12.8 | 15.4 to 15.6 |
| Second merge | 7.1 | 12.2 to 12.6 | 4.9 to 5.1 |
| NumPy sample | 4.1 to 4.6 | 4.0 | 3.8 to 4.0 |
| Input digests | 2.9 to 3.0 | 4.3 to 4.4 | 6.5 to 6.7 |
| Block checksums | 1.2 to 1.3 | 0.9 to 1.0 | 1.4 to 1.5 |
| Self-test | In the second runs | In the second runs | 7.9 |
| Checksum lane | | | 0.2 |
| All, in each run | 22.1, 21.6, 22.3 | 34.7, 34.2, 34.3 | 40.8, 40.5, 40.6 |

These are lower bounds: the timers count [only half of the checksums and self-tests inside the native calls](native-submission.md), and no distance. All miss the limit of 15%. The manual had 29%, 33% and 37%, from before the native batches.

## Not measured

Larger models, several machines, faults, and more than 128 members, where every voter now verifies every update's signature.
