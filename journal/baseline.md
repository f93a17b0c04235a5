# The baseline

The tag `baseline` is commit 871517a24e292a6cb1262c905f9fb321433a7bc8, the first on which the main job ran from start to finish and could be measured. Later versions are compared with it in [comparisons.md](comparisons.md).

| First measurement of it | Result |
|---|---|
| `swarmledger demo` | 19 s; swarm AUC 0.980, best single site 0.949 |
| 40 peers, 20 MB, loopback, busy machine | Commit 1.6 to 2.2 s, last adoption 1.8 to 2.3 s, inclusion 1.0 |
| Traffic per peer and direction | 2.01 model sizes in the median, 2.05 at most |
| Peak anonymous memory | 128 MB in round 1 and 242 MB in round 4: reference cycles kept each round's chunks |

The 20-round run with 10% stragglers, a killed leader and a paused leader was made shortly afterwards, on commit c2725f8 and a heavily loaded machine. Commits took 2.2 s in the median, 4.0 s with the kill and 6.5 s with the pause. NumPy reproduced all 20 models bit for bit, and no peer moved more than 2.65 model sizes in a fault-free round.

```sh
python -m benchmarks.close_round --interval 8 --stragglers 0.1 --rounds 20 \
    --fault 7:kill:leader --fault 14:pause:leader --fault-delay-seconds 0.5
```
