# The weight decay of `torch.optim.Adam`, or a clamp, counted as a contribution

- **Found by** a model acting as tester of secure aggregation.
- **Symptom:** one of four sites trained a head, and the others only had Adam's L2 penalty in it. It was merged, and a member computed that site's step to within 3.3%.
- **Cause:** Adam normalizes the penalty, so the step is near -`lr` * sign(base) per iteration, which is no multiple of the base.
- **Failed attempt:** without a gradient, Adam applies one odd function to every element of the base. A prototype sorts the elements by magnitude and interpolates each step from its two neighbors. Its roughness is the largest residual over the RMS step. The table below shows that it separates the penalty from full gradients, but that no threshold separates it from weak ones. A threshold of 0.1, fitted to another random base, missed 11 of 216 pure penalties and accepted 58 of 216 steps with gradients scaled by 1e-4.
- **Why the peer does not use it:** by `ExposureRule`, either error breaks a case that works. A miss at one or two sites withholds the layer with its trained bias, as in [bug-long-weight-decay-withholds-a-layer.md](bug-long-weight-decay-withholds-a-layer.md). A false positive at the only site that changes a matrix merges that site's step without cover.
- **Fix:** a third class of step, which hides no other but must be hidden itself (`masking/shrinkage.py`). The leader applies the exposure rule with and without these steps. So a false positive can only withhold a layer, and a matrix that every site shrinks is merged as before. The class needs no field, because 0.5.0 ignores the negative items of `decayed_matrices`. It holds once the sites and the leader are upgraded.
- **Tests:** `tests/peer/test_shrunk_matrices.py`. They replace three expected failures that required the class of plain weight decay.
- **Cost:** per MiB of float32, 0.004 ms for a trained matrix, 0.03 ms for a frozen one and 7 ms for a shrunk one. The members see the class. If every site only decays a matrix and the peers miss it at one or two, its layer is withheld.
- **Vectors** have that class only if their decay rates agree. The criterion for matrices would take BatchNorm's statistics for decay, because data moves all variances down from 1. Agreeing rates [did not suffice](bug-trained-tensors-count-as-shrunk.md).
- **Open:** a clamp, Adam's penalty or 16-bit decay of a vector outside a withheld layer, a tensor below 32 elements, and a step without data that moves elements outward.

## The criterion

It uses signs instead of smoothness: a gradient moves about half of the elements away from zero. `python -m experiments.shrinkage_detection SEED` has 180 cases without a gradient and 360 with one, for Adam, AdamW and SGD.

| Version | Seeds | Missed | False positives | Problem |
|---|---|---|---|---|
| Outward elements stay near zero, where some element moves twice as far | 0 | 1 of 180 | 10 of 360 | Steps as large as the weights. |
| The oscillation is also below a quarter of the largest weight | 0, 1 | 3 of 360 | 5 of 720 | In a peer's short chunks, it missed 14 and 53 of Adam's first 60 steps, because no other element was that near zero. |
| The 17 smallest elements always count as near zero (kept) | 2, 3 | 2 of 360 | 1 of 720 | The misses have steps above the weights' size. Diverged runs no longer count. |

A limit on the outward share of the step's energy was rejected without a prototype: under AdamW, decay dominates an embedding of which a site trains few rows.

## The failed attempt's figures

`python -m experiments.adam_l2_penalty` trains a linear classifier on synthetic data in float32. Each row has 216 cases: a normal and a heavy-tailed base, 64 to 16,384 elements, `lr` from 1e-4 to 1e-2, `weight_decay` from 1e-5 to 1e-2, and 1 to 1,000 steps. Deep networks, 16-bit matrices and matrices that span chunks were not measured.

| Factor of the loss gradient | Roughness | Cases below 0.1 |
|---|---|---|
| 0 (only the penalty) | 0 to 0.45 | 205 |
| 1e-6 | 0.0001 to 1.9 | 143 |
| 1e-4 | 0.0002 to 3.2 | 58 |
| 1e-2 | 0.095 to 5.6 | 1 |
| 1 | 2.0 to 5.7 | 0 |
