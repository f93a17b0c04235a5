# Weight decay at a site without a `step_count` withheld a layer

- **Found by** a model acting as tester of secure aggregation. It is a regression of bug-long-weight-decay-withholds-a-layer.md.
- **Symptom:** four sites used AdamW at 2e-5, and one reported no `step_count`. One matrix only decayed, and its bias trained. Every round withheld both as `too_few_sites`.
- **Cause:** at that rate, only the tolerance of `step_count` covers the rounding. The site without one counted as the only contributor.
- **Fix:** an update without a `step_count` has the tolerance of 1,024 steps, in the harness too.
- **Cost:** without a `step_count`, decay rates within the existing 2^-13 may differ by a factor of 2 instead of 1.25.
- **Test:** `test_weight_decay_at_a_small_rate_is_recognized_without_a_step_count`
