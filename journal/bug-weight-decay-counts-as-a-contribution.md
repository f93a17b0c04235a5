# Weight decay counted as a contribution to a matrix

- **Found by** a model acting as tester of secure aggregation, as a lead. The model that reproduced it found the second symptom.
- **Symptoms:** after a revert with one site absent, a matrix without a gradient was withheld as `repeated_update`, and no seed could change its step. And a matrix that one site trained was merged, because three others had decayed it.
- **Cause:** the rules for a matrix counted every change. Weight decay is a multiple of the public base model, so it has no data, and a member can subtract it.
- **Fix:** a masked header lists the matrices in which every element shrinks by the same factor (`masking/weight_decay.py`). They are merged like any step, but are no contribution to a sum or a difference.
- **Rejected:** exempting only the repeat. Two decayed steps would then count as new ones, and as hiding an absent site.
- **Cost:** the members see that list. A layer that fewer than *k* sites train is now withheld under weight decay too. The check took 0.2 ms per MiB of a trained matrix, and 1.7 ms for a decayed one.
- **Tests:** `tests/peer/test_decayed_matrices.py`.

## Still open

The elements' decay rates must agree to 2^-13, which covers the rounding of 1,000 float32 steps. After 5,000 steps of 1e-6 they were 5e-4 apart. In bfloat16, 100 steps of 3e-3 gave rates from 0 to 35%, so a tolerance for them would admit trained steps, and merge one site's alone. That case is an expected failure. Vectors, a matrix with a run of zeros or of similar magnitudes, and decay that Adam normalizes are not recognized either.
