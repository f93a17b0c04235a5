# The arithmetic of secure aggregation

`merge/ring/` is the arithmetic, and [spec/merge.md](../spec/merge.md) defines it. [secure-aggregation.md](secure-aggregation.md) has the protocol.

## Problem

Masks cancel only in a sum of integers modulo a common number, so all sites must round to the same steps before they see each other's updates. The sum must not be able to overflow. A parameter may take 1.6 bytes up and 1.1 down. One round's merged difference must be within 5% (L2) of the exact one, in the first round too, with sample counts from 5 to 50,000, frozen layers and jumps of the learning rate.

The first design met that only over the whole model, and often needed several uploads. [The 12-bit ring](#the-12-bit-ring) is kept below; its last commit is c56d586. The present design replaced it in 83f8485, for two stricter goals: each tensor within 5% of the sites' weighted steps, and one upload in 95% of the rounds.

| Fault of the 12-bit ring | Cause | Now |
|---|---|---|
| A classifier lost 89% of its update | The error was estimated over all matrices together, and codes were clamped | 0.7% |
| A variance of 10^10 froze every bias | All vectors shared one step | Below 0.05% |
| Variances of shape (1, C, 1, 1) became negative, also with `int8` and `int4` | Two dimensions made a matrix | None of 512 |
| A site with 1/2,000 of the samples rounded to zero | 12 bits | All of it arrives in that case. The manual states when it does not. |
| The first round of 24 sites took 18 scales and 7.4 model sizes | Each new header changed the sites' shares of the range | 1 scale, 1.4 model sizes |
| 23 of 29 later rounds took a new scale with 40 similar sites | The best error was 2.2%, and the target 2.5% | 0 of 39 |

## Design

- **The sites share the range.** A site's summary has the peak of its rotated difference in each segment, which bounds its codes at any scale. A list is valid if those bounds sum to at most 2^15 - 1 in each group, and every voter checks that. Nothing is allocated in advance, so no sample count has to be known before training, and a site that alone changes a layer gets its whole range.
- **No clamping, and a proven bound.** The only error is rounding, at most half a step for each site. The leader adds the sites' bounds, instead of their squares, for each matrix. Small sites with correlated steps all round to zero together, which the old estimate for independent errors could not see.
- **A window.** With a peak of about 5 RMS and the rounding of the summary, 40 equal sites leave a factor of about 13 between overflow and 4.5%. The prediction takes its geometric middle, with room for the absence of the largest site and the return of absent ones.
- **24 bits without history.** The first header fixes the coarsest steps that stay accurate whoever follows, and the window of about 3,400 all lies above it. The same size serves studies whose sample counts would leave 16 bits a window below 4. It is a function of the previous list, so buffers, masks and upload estimates are known when the round opens.
- **At most one replacement before the seal,** and only after half of the expected samples. The seal can force one more, because a wrong merge is worse than an upload. No run below had that.
- **Each vector has its own step and 82 bits.** One lane of 42 bits has no room for both growth and a tensor whose variances span 10^10. The wide range lets the summary round a vector's figure to a power of 64. The dither has 64 bits, because such codes would resolve a grid of 32.
- **A variance is recognized by shape or name.** A rule on the values cannot work under masks, since no member knows whether all sites' values were positive.

## Uploads and errors on real training

`python -m experiments.ring_widths WORKLOAD --sample-counts KIND --order ORDER --seed S --rounds 30`: 40 sites, of which 10% miss a round. Each cell has two runs, seed 0 with random announcements and seed 1 with the smallest site first, and counts the rounds of 60 with a second upload. None had a third. The errors are those of each round's worst matrix.

| Workload | 500 to 2,000 samples | 5 to 50,000 | One site with 52% | Worst error / weighted steps | Error / merged difference: median, worst |
|---|---|---|---|---|---|
| BatchNorm MLP | 0 | 1 | 1 | 0.5% | 0.8%, 1.2% |
| BatchNorm CNN | 0 | 1 | 1 | 0.7% | 0.9%, 1.3% |
| Transformer | 0 | 1 | 1 | 0.4% | 0.7%, 0.8% |
| Transformer with private embedding rows | 0 | 2 | 1 | 0.4% | 0.7%, 0.9% |
| Transformer with two tenfold jumps of the rate and an unfrozen layer | 5 | 6 | 5 | 0.4% | 0.6%, 0.8% |

Sites uploaded once in 875 of the 900 rounds. The last workload **misses** the 95% by itself: each jump leaves the window. The other second uploads are the first round with 5 to 50,000 samples and the smallest site first, and a second round after a large site had missed the first. Most of the error is now the `int8` download's.

| Change | Gain by itself |
|---|---|
| An unchanged segment of a changed matrix keeps its step | Private rows with a dominant site: 3 second uploads of 30, then none. The site's return had overflowed its own rows. |
| A first scale has room for at most 1,024 times the announced average | **A wrong guess** was that the coarsest accurate scale is always the best first one. With 3 sites it had room for 15,000 times the sum, and lost the site with 1/2,000 of the samples entirely. |

## Workload E

The same 40 virtual machines ran each version once, with 800 MB and `--interval 260 --rounds 2`: 22 with 4 cores, 1,000 Mbit/s and a delay of 10 ms, and 18 with 2 cores, 100 or 30 Mbit/s and 40 ms. The network's tunnels share those cores. One run each is too few to rank the second rounds. Inclusion was 100%, and the reference reproduced every model.

| First round; second round | 12 bits (c56d586) | 16 bits (83f8485) |
|---|---|---|
| Commit after the deadline, s | 128.0; 16.2 | 18.8; 13.1 |
| Last adoption, s | 182.9; 73.0 | 74.3; 67.2 |
| Scales of the first round | 4 | 1 |
| Median model sizes sent | 1.02; 0.46 | 1.00; 0.64 |
| Median submit call, s | 6.8; 3.3 | 8.9; 4.2 |
| Median CPU seconds | 41; 22 | 37; 31 |
| Memory, GB | 1.04 | 1.12 |

The 16-bit ring is kept. It **misses** the target of 8 s, and its first round is still 5.7 s slower than its second, with a submit call that is 4.7 s longer. In both rounds 8.6 to 8.8 s lie between the decision and the commit (12 bits: 8.1 and 5.5), and were not traced. The price of 24 bits falls on slow links: the first update was announced 235 s before the first deadline, against 114 s.

On 40 real peers on one machine, five Fashion-MNIST runs of 30 rounds with 5 to 50,000 samples, the smallest site first, each took two scales in the first round and kept the predicted one in all others. The merged differences were 0.7% from exact, and 0.8% at worst. Accuracy was lower than with `lossless` in all five seeds, by 0.15 ± 0.10 points, and the loss differed in both directions. The 12-bit ring had 0.19 with over three times the error, so the rounding is an unlikely cause; none was found.

## Costs

| | 12 bits | 16 bits |
|---|---|---|
| Upload / model size, float32 | 0.375 | 0.50; 0.75 with 24 bits |
| `codec_cost`, three alternating runs on a busy machine: measure and encode, CPU seconds | 0.38, 0.37, 0.63 | 0.47, 0.38, 0.47 |
| The same: total, mostly masks | 1.97, 1.82, 2.21 | 2.51, 2.61, 2.76 |
| Median total per model size uploaded | 5.2 | 5.2 |

The rotation that encodes a chunk also measures its peak, so the summary costs no second rotation. Only a site without a scale rotates twice.

For 500 matrices and 500 vectors in 800 MB, a summary has 727 bytes: 1,500 figures as table indices, deflated. The old one had a byte for each of the 500 segments. A scale has 9 kB. With 1,000 such updates, a check takes the leader 55 ms and a voter 45, mostly to decode the summaries.

## Not built

| Option | Reason |
|---|---|
| 16 bits with limits in proportion to sample counts declared before training | A trainer states its count only when it submits, and a fixed share cannot follow a site that changes other tensors than the rest. |
| 16 bits in the first round too | The window holds about 13 times the first update. Small sites tend to finish first, so the second upload would come at the deadline. |
| Delay the first scale until more headers are known | The slowest links submit first, and would lose that lead. |
| Stochastic rounding | No site would round to zero on average, but the error bound doubles and the window halves. |
| Summaries that only the leader sees | Entries would be smaller and reveal less, but voters could not exclude an overflow, and a new leader could not predict a scale. |

## The 12-bit ring

The commands in this section ran on c56d586.

### Its design

- **A limit per site.** A site clamps its codes to its own limit, and a group's limits sum to at most 2,047. No list can overflow 12 bits, whatever the scale is.
- **A rotation per run**, which is the part of a matrix in one chunk. It makes the codes nearly Gaussian, so that a limit of 3 to 6 times their RMS is enough. Runs never span tensors, so a frozen tensor has zero codes and keeps its bits.
- **A step per segment** of a few runs. Each update publishes one byte per segment, with its amplitude: about 500 bytes at 800 MB. This reveals roughly which layers and which ranges of an embedding table a site changed.
- **A predicted scale that can be replaced.** The leader predicts it from the previous list. If the announced amplitudes give an estimated error above 2.5%, it sets another, and the sites upload again. Sites keep nothing between rounds.
- **Lanes of 48 bits** hold four codes, or one value of a vector. Any random bytes are a mask, so the protocol needs to know no format.
- **The download is `int8`**, so the gather, the stored differences and catch-up are unchanged. The owner rotates back, on a fortieth of the model.

### Ring widths

`python -m experiments.ring_widths WORKLOAD --bits B --seed S --rounds 30`: the product's codec in one process, with 40 sites of which 10% miss a round, and three seeds. The last workload has 16 sites and one seed. Cells are the median and the worst error of a round, and the rounds of 30 that needed a new scale, the first included.

| Workload | 8 bits, 1 byte | 12 bits, 1.5 bytes | 16 bits, 2 bytes |
|---|---|---|---|
| BatchNorm MLP, Fashion-MNIST, 5 to 50,000 samples, non-IID | 18%, 31%; 27 to 29 | 2.3%, 3.6%; 2 to 4 | 0.7%, 1.8%; 1 to 2 |
| BatchNorm CNN, the same sites | 15%, 32%; 28 to 30 | 2.0%, 4.6%; 1 to 11 | 0.8%, 1.9%; 1 to 2 |
| Transformer with AdamW: frozen embeddings, a tenfold rise and fall of the rate, a layer unfrozen | 8.9%, 13%; 5 | 0.7%, 1.7%; 3 | 0.4%, 0.8%; 2 |
| Transformer with private embedding rows | 5.7%, 6.7%; 26 | 0.8%, 2.6%; 1 | 0.4%, 1.0%; 1 |

Against the exact mean with the same seed, the final loss of the two image networks changed by +0.8 to +4.3% at 8 bits, -1.1 to +0.8% at 12, and -1.0 to +0.7% at 16. The transformers' changed by at most 0.02% at any width. Only 12 bits meet both the error and the size.

### Choosing the scale

The policies were replayed on the recorded amplitudes of exact runs, with a Gaussian model of the error. Cells are new scales in 30 rounds, for each of two CNN and three MLP seeds, and the worst error.

| Policy | CNN | MLP | Worst |
|---|---|---|---|
| Limit of 3.8 RMS, fitted to the last round; replaced above 4% | 20, 21 | 7, 11, 13 | 5.0% |
| The same with 6 RMS | 6, 8 | 1, 3, 1 | 5.7% |
| Steps in the geometric middle of the usable range; replaced above 3% | 14, 15 | 2, 6, 3 | 4.3% |
| That, averaged with the previous scale | 6, 8 | 1, 4, 1 | 4.4% |
| That, replaced above 2.5% (kept) | 9, 10 | 1, 4, 1 | 4.4% |
| That, replaced above 2% | 14, 14 | 4, 4, 5 | 4.3% |

**A wrong guess: the sites' steps are at worst independent.** The estimate assumes so. The transformers' sum was 2 to 5 times that norm, but near convergence the non-IID sites cancel to 0.43 of it. The first policy therefore reached 6.7% on real peers. The kept one reached 3.8% there in 150 rounds. **5% is a measurement and no bound:** sites that cancel more will exceed it. The norm of the previous merged difference would tell the leader how much they cancel, and is the next thing to use.

With 40 equal sites the best error is already 2.2%, so there is little headroom. On heavy-tailed synthetic steps, a change of 20% in their size replaced the scale.

### Rejected without a prototype

| Option | Reason |
|---|---|
| Error feedback | It keeps 800 MB of secret state per site, and does not reduce one round's error. |
| Statistics in a pre-round, always | No site could upload before the last has trained: 80 s after the deadline at 30 Mbit/s. |
| Wrap-around with a generous range | A wrapped sum is a wrong model. |
| Five codes in 64 bits | Plain additions would do for the masks, but it takes 1.6 bytes before any vector. |
| Public random projections, to measure the cancellation | They are linear functions of one site's update. |
| Unmasked integers | They would leak. A sum gives no maximum, so integers take the mean, rounded up. |

### Speed

`python -m benchmarks.codec_cost --compression secure`: CPU seconds of one thread for 800 MB and 40 sites, on a busy AMD EPYC virtual machine, where reading the model once took 0.05 s.

| Measure | Encode | 40 masks | Sum | Combine | Decode |
|---|---|---|---|---|---|
| 0.07 | 0.26 | 3.39 | 0.03 | 0.02 | 0.12 |

The masks dominate. In the cache, OpenSSL 4.1 gave 6.2 GB/s for AES-256-CTR, 5.6 for ChaCha20 and 12.7 for AES-256-GCM, whose ciphertext of zeros is a counter-mode keystream too. The table is for CTR, and the product now uses GCM. Adding a mask ran at 43 GB/s. Choosing or checking a scale takes 1 to 2 ms with 40 sites, and about 20 ms with 1,000.
