# The weight decay of `torch.optim.Adam` counts as a contribution (open)

- **Found by** a model acting as tester of secure aggregation.
- **Symptom:** one of four sites trained a head, and the others only had Adam's L2 penalty in it. It was merged, and a member computed that site's step to within 3.3%.
- **Cause:** Adam normalizes the penalty, so the step is near -`lr` * sign(base) per iteration, which is no multiple of the base.
- **Not fixed:** the step depends on the optimizer's moments, which the peer does not see. A test for a smooth function of the base was considered and not tried. It has no bound on its false positives, each of which merges a site's step without cover.
- **Remedy:** use AdamW, or freeze a head for which a site has no labels.
- **Expected failure:** `test_l2_penalty_of_adam_is_recognized`
