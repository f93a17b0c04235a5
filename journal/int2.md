# Two bits per value

## Problem

Of a 600 s round with 800 MB, a site at 30 Mbit/s transfers for about 300 s with `lossless` and 126 s with `int8`. Only fewer bytes help. A simulation had shown that EDEN (one randomized Hadamard rotation of blocks of 1,024, four Lloyd-Max levels and an unbiased scale) trains like float32. The product also needs the same bits on any CPU, no state between rounds, and arithmetic far below the 4 CPU seconds that a peer has for a round.

## One rotation is biased

`python -m experiments.int2_rotation` averages 10,000 estimates of one block. An unbiased estimator leaves 0.4% of sampling noise.

| Block | One rotation | Two rotations |
|---|---|---|
| Gaussian | 0.4% | 0.4% |
| Gaussian, and one element with 99% of the energy | **29%** | 0.4% |
| Two nonzero elements, 1 and 0.3 | **20%** | 0.3 to 0.4% |

Blocks of 256 and of 1,024 give the same figures. After one rotation, an outlier makes every value nearly ±RMS, and the threshold between the levels is 0.98 RMS. The small elements then decide each level, and are amplified in every round in the same direction. The second rotation makes the values Gaussian. It doubles the transforms, and changes the error on real steps by at most 0.3 points. In the one training that I compared (`embedding`: loss -0.31 ± 0.12% against -0.23 ± 0.11%), I found no loss from a single rotation. I kept two, because the manual promises an unbiased mean for any tensor.

## Senders do not share the rotation

With shared signs an owner could add the levels and rotate back once. Cells are the error of the owner's mean, and of the merged difference after the second encoding.

| Steps | Signs for each sender | Shared signs |
|---|---|---|
| 40 equal | 5.7%, 37% | 36%, 53% |
| 40 with 30% of independent noise | 6.0%, 37% | 19%, 41% |
| Fashion-MNIST, 40 uneven sites, round 3 | 31.5%, 49.7% | 31.7%, 49.7% |
| 8 sites after 300 steps | 28%, 47% | 29%, 48% |

I expected sharing to hurt on real steps. It did not: those sites differ so much that their codes are independent anyway, and training with shared signs changed the accuracy by 0.00 ± 0.37 points on `fashion-mnist` and -0.08 ± 0.36 on `many-steps`. It hurts when sites agree, as with similar data and large batches. It could save at most the owner's 0.07 of 0.30 CPU seconds, and the masks below apply after each sender's inverse rotation. So each sender has its own signs.

The signs come from the hash that `int4` uses for its noise: one vector of 16 words gives all 512 signs of a block. They therefore differ by block too, so the errors of similar rows are independent. Each encoded chunk has its 8-byte seed, because a catch-up and the offline commands decode a difference without its entry.

## Blocks of 256, not 1,024

The smallest chunk has 1 KiB, so a block of 1,024 floats would make the model depend on the chunk size. A block of 256, or 128 float64 values, never spans a chunk. Its error is the same, it fits in 16 AVX-512 registers, and an index in it is one byte. With a scale of 2 bytes it takes 0.258 bytes per value instead of 0.254.

## Elements that no site changes

The rotation spreads a block's noise over all its elements. Ten seeds through real peers (`python -m benchmarks.model_quality`):

| | Without masks | With masks |
|---|---|---|
| `pruned`: zeros in the final matrices, from 90% | **0%** | 90.0% |
| `pruned`: error of a merged difference | 58% | 18% |
| `embedding`: unchanged elements that moved | 99% | 0.01% |
| `embedding`: loss on a site's private tokens, against `lossless` | -0.04 ± 0.37% | -0.02 ± 0.39% |

The pruned model silently became dense, and therefore 2 points more accurate, so the accuracy alone would have hidden the fault. The embedding's loss did not suffer, although unused rows took a random walk.

A record may therefore end with a mask: one bit for "all zeros of the base are unchanged", and ranges of at least 16 unchanged elements. The decoder sets these differences to zero. That is a projection, so the estimate stays unbiased and its error falls. A pruned block costs one more byte, and a range two. I rejected a bitmap of all unchanged elements, which costs half as much again whenever rounding leaves elements unchanged, as it does in every bfloat16 update. I also rejected a mask of aligned groups, because one bias of 10 elements misaligns every later row in the file.

Secure aggregation had the same fault, because a masked sum has rounding noise everywhere: 85.6% of zeros were left with the `int8` download, and 0.01% with `int2`. A threshold on the sum would have weakened the accuracy bound. Instead each matrix run has one masked lane that counts the sites which changed one of its zeros. If none did, the owner clears the noise there. Both downloads now keep 90.0%. Unused rows cannot be kept without revealing them, and their noise changed the loss on private tokens by -0.01 ± 0.25%.

## Model quality

[docs/performance.md](../docs/performance.md#model-quality) has the method, and every encoding's results on `fashion-mnist` and `demo`. A seed fixes the data, the initial model and the batches. Cells are the mean ± the standard deviation over ten seeds, or the count in brackets, in points of accuracy or in percent of the test loss.

The other workloads look for a failure of `int2`. `int8` has an error of about 1%, so its column shows how much any small perturbation changes a run.

| Workload | `lossless` accuracy, % | `int2`: accuracy | `int2`: loss | `int2`: median error | `int8`: accuracy |
|---|---|---|---|---|---|
| `pretrained` | 74.9 ± 5.9 | +0.08 ± 0.90 | +0.5 ± 3.9% | 51% | -0.13 ± 0.24 [5] |
| `pretrained-lora` | 72.7 ± 6.7 | -0.13 ± 0.28 | -0.1 ± 1.1% | 51% | 0.00 ± 0.02 [6] |
| `many-steps` | 83.1 ± 2.2 | -0.15 ± 0.38 | +0.6 ± 1.0% | 55% | -0.08 ± 0.38 |
| `convergence` | 84.9 ± 1.5 | +0.06 ± 0.26 | -0.1 ± 1.8% | 56% | +0.17 ± 0.19 [8] |
| `dominant-site` | 63.5 ± 6.5 | -0.23 ± 1.29 | -0.5 ± 2.5% | 53% | +0.05 ± 0.48 |
| `embedding` | 41.4 ± 0.2 | +0.26 ± 0.13 | -0.2 ± 0.1% | 40% | +0.03 ± 0.08 |
| `pruned` | 79.2 ± 3.4 | 0.00 ± 0.63 | +0.2 ± 1.5% | 18% | |
| `bfloat16` | 81.9 ± 2.5 | -0.37 ± 0.56 | +0.5 ± 2.1% | 58% | |
| `bfloat16-small-steps` | 65.7 ± 7.0 | +0.22 ± 0.16 | -0.5 ± 0.2% | 75% | +0.02 ± 0.04 |

- **Two results may be small real costs:** the accuracy of `bfloat16` and the loss of `many-steps` are each worse by about two standard errors.
- **One run is less repeatable.** `int2` moves the accuracy of a single `pretrained` or `dominant-site` run by about one point, in either direction.
- **The pruned model keeps its 90.0% of zeros,** also with secure aggregation.
- **In `embedding`,** 0.01% of the elements that no site changed moved, and 98% with secure aggregation and `int2`. The loss on tokens that only one site has changed by 0.0 ± 0.4% and 0.0 ± 0.3%.
- **16-bit weights have an error under `lossless` too,** from the rounding to the dtype: 3.6% in `bfloat16`, and 35% with small steps.
- Quality above 22M parameters is not measured.

| Workload | Training |
|---|---|
| `fashion-mnist` | A BatchNorm network of 110,000 parameters. 40 sites with 5 to 50,000 samples and Dirichlet(0.3) labels; 30 rounds of 10 SGD steps; the 10,000 test images |
| `demo` | `swarmledger demo`: 5M parameters, 5 sites, 10 rounds |
| `pretrained`, `pretrained-lora` | Meta's DINOv2-small, 22M parameters, in full or with adapters of rank 8, on Fashion-MNIST at 56 pixels. 5 sites; 10 rounds of 15 AdamW steps |
| `many-steps`; `convergence` | The first network on 8 sites: 15 rounds of 300 steps; 200 rounds of 50 steps, with a learning rate that decays to zero |
| `dominant-site` | The first network on 6 sites, of which one has 95% of the samples; 30 rounds of 50 steps |
| `pruned`; `bfloat16`; `bfloat16-small-steps` | The first network on 8 sites, 30 rounds of 50 steps: with 90% of each matrix pruned; with bfloat16 matrices; with those and a tenth of the learning rate, without momentum |
| `embedding` | Next-token prediction with 8,000 rows of 50 values. Each of 8 sites has one package of Python's standard library; 40 rounds of 50 Adam steps |

Fashion-MNIST is by Han Xiao, Kashif Rasul and Roland Vollgraf of Zalando Research (MIT license), from Debian's package `dataset-fashion-mnist`. With four runs on 8 virtual x86 cores, one takes up to 6 minutes, or 13 with the pretrained model.

## Speed

CPU seconds for 200M float32 values, from a C loop over the kernels: the best of 25 passes on one core of a shared AMD EPYC with AVX-512. A peer encodes, sums and decodes that many values in a round.

| Step | Encode | Sum | Decode | Total |
|---|---|---|---|---|
| The ring's transform, in vectors of 8 | 0.21 | 0.14 | 0.18 | 0.53 |
| A whole block in AVX-512 registers | 0.15 | 0.07 | 0.12 | 0.34 |
| The addition to the base without masks | 0.15 | 0.07 | 0.08 | 0.30 |
| The same source, compiled for AVX2 only | 0.27 | 0.15 | 0.17 | 0.59 |
| `int8`, for comparison | 0.08 | 0.03 | 0.05 | 0.16 |

The memory roofline is about 0.14 to 0.26 s, for three passes over 800 MB. The kernels are bound by arithmetic: their time is the same from the cache.

- GCC turned the final clamp and the test for a zero difference into a dozen mask operations for each vector. Subtracting `0.0 - difference` keeps the sign of a zero without a test, and an integer comparison limits the result. That also cut the decoding of `int8` from 0.08 to 0.05 s.
- Several accumulators for a block's largest magnitude gained nothing, so I removed them.
- Finding the unchanged ranges with a branch for each element made the encoding of 20M bfloat16 values take 0.23 s. Scanning words of 8 flags takes 0.07 s.
- Inlining the records into all three loops, for three CPU generations, took 16 s to compile. As functions they take 6 s.

The NumPy fallback gives the same bytes, and would take about 45 s for a round of 800 MB.

## Recommending an encoding

An encoding *fits* if a site's upload and download take at most 5% of the interval, and the most exact one that fits is recommended. With 10%, a site at 30 Mbit/s would have been told to use `int4`. `slow_link` keeps its threshold, because it makes `doctor` fail, and a link that costs half of a round still works. `doctor` adds the recommendation to its passing link check instead.
