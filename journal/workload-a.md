# Workload A with native batches

40 virtual machines with 4 cores and no AVX-512 had links of 1 Gbit/s and a round trip of 50 ms. 35315404 and 0b10ace2 alternated, with three rounds of 800 MB in each run. Every check passed, and inclusion was 100%.

| Commit, s; first rounds in parentheses | 35315404 | 0b10ace2 | The links' limit | Target |
|---|---|---|--:|--:|
| `int2` | (2.8) 2.5, 2.6; (3.5) 3.5, 3.0; (2.9) 3.1, 2.9 | (5.5) 4.5, 4.8; (4.3) 4.0, 4.9; (4.3) 4.1, 4.2 | 0.9 | 1.8 |
| `int8` | (6.3) 4.1, 4.1; (4.3) 4.0, 3.8; (4.4) 4.5, 4.7 | (4.3) 5.0, 4.2; (4.3) 4.4, 4.1; (5.9) 5.7, 6.5 | 3.4 | 3.8 |
| Secure, one run | (9.9) 11.5, 8.0 | (8.7) 9.4, 8.0 | 4.5 | 5.5 |

`int2` is a third faster, and `int8` is within 1.2 times its limit. Secure rounds show no gain.

## Where the time of `int2` goes

The second round of the first run, in seconds after the submissions began:

| Phase | Half | 90% | Last |
|---|--:|--:|--:|
| Submitted | 1.2 | 1.4 | 1.5 |
| Reduced | 2.0 | 2.2 | 2.2 |
| Gathered and stored | 2.4 | 2.6 | 2.7 |
| Committed | 2.5 | 2.5 | 2.5 |
| Adopted | 2.7 | 2.8 | 2.9 |

The cores were 67% busy, the links 30% and the disks 9%. A site was bound by its cores in 31% of the samples, and by nothing in the rest. The site that submitted last also gathered last, so the short tail is a slower machine.

## What stands in the way

| Encoding | Obstacle |
|---|---|
| `int2` | The cores. A peer needs 6.3 CPU seconds per round, or 1.6 s on four cores, before its trainer and the tunnel get any. The checks are at least a quarter of that. |
| `int8` | The links carry the last bytes after 3.4 s at best, and the model's hash and the vote follow. |
| Secure | 13 CPU seconds per peer, or 3.3 s on four cores, beside the links' 4.5 s. No site can download before the list is decided, so the two overlap only in part. |
