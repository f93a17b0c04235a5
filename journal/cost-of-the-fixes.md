# What the fixes of 0.4.0 cost a round

68fd13f and 0c7e54c ran alternately, three times each, on a virtual machine with 32 cores: `python -m benchmarks.close_round --rounds 6`, which has 40 sites and 20 MB on loopback. Each figure is one run's median commit time in seconds, without the first round. Inclusion was 100% in those rounds.

| Encoding | 68fd13f | 0c7e54c |
|---|---|---|
| `lossless` | 1.64, 1.21, 0.94 | 1.50, 1.48, 1.81 |
| `int8` | 1.16, 0.84, 0.93 | 0.92, 1.21, 1.04 |
| `int2` | 0.72, 0.92, 0.60 | 1.09, 0.87, 0.52 |
| Secure | 1.21, 1.43, 1.59 | 1.80, 1.32, 0.73 |

The host was contended: the virtual CPUs waited 220 to 750 s per run, and the times are about twice those of a quiet host. The ranges overlap for every encoding, so this shows no cost and rules out only a large one. It must be repeated on a quiet host, and with 800 MB and 1,000 peers.
