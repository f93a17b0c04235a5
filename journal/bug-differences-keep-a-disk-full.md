# Difference files kept a disk full that had room for the models

**Found by** a model acting as tester of secure rounds, with three real peers, a bfloat16 model of 66 MiB and `keep_last = 1`.

**How it showed.** A site reported `disk_full` and never got the committed model, although its directory listed one model. With `int8`, that happened on a disk of 4.2 model sizes, which 0.5.0 reserves for this study. On 3.3, where 0.5.0 runs too, the rounds stalled. A secure study reached it on a disk of its own reservation.

**Cause.** There were two, which [the vote on a 16-bit model's difference](native-secure-rounds.md) made likelier.

- A peer keeps the merges of three rounds for lagging members, in unlinked files. Only the preparation of a later round freed one, and a full disk prepares none.
- A gather allocated its optional difference file before the model's file. The difference then kept the space while each attempt failed.

**Fix.** No optional file has priority over a model. A full disk frees the closed rounds' merges, in a round's preparation before it reports itself as full, and a gather reserves the model's file first. A secure owner also prepared the masked size for its merged chunks, twice what they need, and kept that for three rounds. It now prepares the merged size.

**Tests.** `tests/simulator/test_workspace.py` has a case for each change, which fails without it. The simulated disk counts no unlinked file, so a fixture adds those.

**Cost.** A lagging member gets a full model from a site whose disk was full.
