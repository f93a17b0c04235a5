# Checked merges

One owner computed each merged chunk once, and every later hash only proved that the chunk was copied faithfully. A flipped bit in an owner's input or one wrong kernel result was committed.

| Option | Detects | Decision |
|---|---|---|
| Run each stage twice, and verify its inputs afterwards | Transient faults, to the bit | Built |
| NumPy recomputes a sample on the same machine | A native kernel that is wrong for real values, also in a site's own encoding | Built |
| A self-test with known answers in each stage | A fault in every call, also if NumPy shares it | Built |
| A second member recomputes one chunk of each owner | The two above, but not in a site's own encoding | Not built: by calculation 13% more upload, with 40 owners and 305 chunks |
| Signed projections | Errors above the rounding noise | Not built; see below |
| A bound on the model's distance | Gross errors from any cause | Built |
| A checksum lane in masked payloads | A wrong mask or masked sum | Built instead of computing all masks twice |

The first three identify the faulty member without a third one's decision. The inputs are verified after the runs, because both runs would read a bit that flips after an earlier verification.

## The self-test in each stage

The first version ran the self-test only at the start and after a mismatch. A fault that began later and affected NumPy too, as a wrong CPU's does, would have passed every check. Known answers come from another machine, so they replace the second member for such faults, and need no traffic.

All cases took 50 ms, which is too much for each round of 1,000 peers on one machine. A stage runs only its study's cases, in 2 to 7 ms each, and an encoding stops before their merge: a member whose sums are wrong keeps its update. A smaller test model was a wrong guess, because its chunks mixed dtypes and so would have skipped the native `lossless` kernels. Its tensors are now aligned to the chunks.

Only the last chunk ran it, but the members keep the chunks of an owner that crashes or whose last chunks move. The simulator committed a wrong model in both cases. So a merge of several batches also runs it with its first one, and after a move. One run takes 0.7 to 0.9 ms of CPU time, or 3.6 ms with secure aggregation. That left a fault that begins inside the stage, so [every batch now runs it](bug-kernel-fault-inside-a-stage.md).

## Masks that are wrong for some chunks

The checksum lane shows that a sum is wrong, but not whose mask was. A kernel that passed the self-test and failed from chunk 16 on therefore made every secure round `sum_unrecoverable`, and named nobody.

| Option | Decision |
|---|---|
| The masks join the stage's two runs and its sample | Not built. The second run finds nothing that repeats, and the sample follows the base model, which a lost round keeps. |
| OpenSSL recomputes every mask | Not built: it doubles their cost, which is 16 GB of keystream per round with 40 sites and 400 MB. |
| The owner reports the chunk, and each site recomputes that one | Not built: a new message, for a round that is already lost. |
| OpenSSL recomputes the last chunk, and all chunks once a sum was lost or this process had a mismatch | Built. At most one round is lost for each start of the faulty peer. |

An owner's unmasking had the same gap, because the NumPy sample used the native keystream too. It now uses OpenSSL's. The first version left a signed update announced when its masks failed later, so the members blamed the site's link. The peer now withdraws it.

## Cost

The limit is 15% of a peer's CPU time, and **the checks miss it**. `python -m experiments.check_cost --peers 4 --parameters 50000000 --rounds 4` gave these shares of the remaining CPU time, in one run each on an idle machine with 32 cores.

| Check | `lossless` | `int8` | `int2` | Secure |
|---|---|---|---|---|
| Second encoding | 10.7% | 7.1% | 11.3% | 18.2% |
| Second merge | 9.3% | 5.6% | 10.0% | 9.0% |
| NumPy sample | 4.0% | 4.7% | 20.0% | 2.9% |
| Input digests | 4.9% | 3.8% | 1.7% | 4.2% |
| Block checksums | 2.9% | 3.7% | 4.1% | 1.7% |
| Distance | 2.1% | 3.2% | 3.1% | 1.5% |
| Checksum lane | | | | 3.6% |
| Self-test | 0.2% | 0.4% | 0.3% | 1.0% |
| All | 34% | 29% | 51% | 42% |

The two second runs alone take 13 to 27%, and they are the only checks that find every transient fault, so they stay. The NumPy sample has a fixed size in larger models. Not tried: a second run that compares bytes and skips the hash and the decoding, and a sample of part of a chunk.

Since a merge verifies its inputs once and its base by a [checksum](large-models.md#larger-batches-and-fewer-digests), the same command gave 28% with `lossless`, 18% with `int8` and 35% with `int2`, in one run each on eight loaded cores with AVX-512. The second runs took 18, 9 and 15 points of that, and the NumPy sample 3, 3 and 14. Skipping the second run's hash would save about 0.2 of a large model's 25 CPU seconds, and the merge needs its decoding to choose the flags. The profile of the `int2` sample is flat, with a fifth in the rotation.

The limit for a commit that the link bounds is 5%. With the checks, 16 peers at 100 Mbit/s committed 20 MB in 2.19 to 2.32 s with `lossless`, 0.98 to 1.04 s with `int8`, and 2.03 to 2.08 s in secure rounds (medians of three runs). The baseline of that comparison committed no round: it had the checksum lane disabled, which the self-test's answers include. A [later comparison](large-round-limits.md#the-cost-of-the-checks) met that limit.

## Projections

`experiments/signed_projections.py` flips one bit of a merged chunk of a float32 model of 21 MB, with steps of 1%. It compares 16 sums, with a tolerance of six standard deviations of the encoding's noise.

| Encoding | `lossless` | `int8` | `int4` | `int2` |
|---|---|---|---|---|
| Flips that change the model and pass, of 2,000 | 1,162 | 1,996 | 1,985 | 1,965 |

A pass in NumPy took 1.3 to 2.1 CPU seconds per GB on a loaded machine, and a peer would need two. A native one would be cheaper, but no more sensitive.

## Injected faults

`python -m checker.campaign` ran three times on real peers: before and after the merge became one native call, and on 84cd083c, with the kernels of 0.5.0. Each run injected 1,000 faults into eight studies, and every model equaled the reference.

| Run | Rounds | Named in their round's entry | Flips in a decoding or a mask, which name nobody | Rounds without a merge |
|---|---|---|---|---|
| Seed 1 | 1,072 | 872 | 122 | 9 for a wrong mask, 1 for missed deadlines on the overloaded machine |
| Seed 2 | 1,050 | 894 | 120 | 7 for a wrong mask |
| Seed 3 | 1,079 | 917 | 126 | 1 for a wrong mask |

A flip in a decoding can still be followed by an entry that names its member, for an earlier fault. The first run drew each fault at random, and two studies never got one kind, so the kinds now take turns.

Simulator seeds 500000 to 500119 found two defects. A flip in an update's only chunk made the size estimate 0, and the scheduler divided by it. A member with a failed disk did not report masked sums that arrived late. The history checker took the update after a withdrawn one for a conflict, and now allows it at the faulty member.
