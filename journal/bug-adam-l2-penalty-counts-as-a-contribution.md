# The weight decay of `torch.optim.Adam` counts as a contribution (open)

- **Found by** a model acting as tester of secure aggregation.
- **Symptom:** one of four sites trained a head, and the others only had Adam's L2 penalty in it. It was merged, and a member computed that site's step to within 3.3%.
- **Cause:** Adam normalizes the penalty, so the step is near -`lr` * sign(base) per iteration, which is no multiple of the base.
- **Failed attempt:** without a gradient, Adam applies one odd function to every element of the base. A prototype sorts the elements by magnitude and interpolates each step from its two neighbors. Its roughness is the largest residual over the RMS step. The table below shows that it separates the penalty from full gradients, but that no threshold separates it from weak ones. A threshold of 0.1, fitted to another random base, missed 11 of 216 pure penalties and accepted 58 of 216 steps with gradients scaled by 1e-4.
- **Why the peer does not use it:** by `ExposureRule`, either error breaks a case that works. A miss at one or two sites withholds the layer with its trained bias, as in [bug-long-weight-decay-withholds-a-layer.md](bug-long-weight-decay-withholds-a-layer.md). A false positive at the only site that changes a matrix merges that site's step without cover.
- **Left to try:** a third class of step that gives no cover but still needs it, which changes the update header. It would make a false positive withhold a layer instead of exposing it.
- **Remedy:** use AdamW, or freeze a head for which a site has no labels.
- **Expected failure:** `test_l2_penalty_of_adam_is_recognized`

`python -m experiments.adam_l2_penalty` trains a linear classifier on synthetic data in float32. Each row has 216 cases: a normal and a heavy-tailed base, 64 to 16,384 elements, `lr` from 1e-4 to 1e-2, `weight_decay` from 1e-5 to 1e-2, and 1 to 1,000 steps. Deep networks, 16-bit matrices and matrices that span chunks were not measured.

| Factor of the loss gradient | Roughness | Cases below 0.1 |
|---|---|---|
| 0 (only the penalty) | 0 to 0.45 | 205 |
| 1e-6 | 0.0001 to 1.9 | 143 |
| 1e-4 | 0.0002 to 3.2 | 58 |
| 1e-2 | 0.095 to 5.6 | 1 |
| 1 | 2.0 to 5.7 | 0 |
