# Weight decay over many steps withheld a layer in every round

- **Found by** a model acting as tester of secure aggregation. It is a regression of bug-weight-decay-counts-as-a-contribution.md.
- **Symptom:** one matrix had no gradient at any of four sites, and its bias trained. The largest site took 1,500 steps, and every round withheld both tensors as `too_few_sites`.
- **Cause:** rounding exceeded the fixed tolerance only at that site, which then counted as the only contributor.
- **Fix:** the tolerance also covers the worst rounding of `step_count` float32 multiplications.
- **Test:** `test_weight_decay_of_the_site_with_the_most_steps_withholds_nothing`

## Still open: a trainer that reports no `step_count`

The tester's script reported none, and passes only with it. The PyTorch callbacks report it. The rate alone is no substitute: a decay of 1% may be 170,000 roundings, and their tolerance would admit a trained row, and merge one site's alone. The expected failure is `test_weight_decay_of_many_unreported_steps_is_recognized`.
