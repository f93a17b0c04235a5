# A checkpoint is refused after a BatchNorm with `affine=False` is unfrozen

**Found by** a model acting as tester of the callbacks. A trainer that restarts frozen, from a checkpoint of the round that first changes the statistics, gets "frozen local tensor ... has other values than in the study".

**Cause.** A layer's initial values are written at the first gradient of its own parameters, and this one has none.

**Open.** No fix was tried. Restart without the checkpoint.

**Test.** `test_checkpoint_of_an_unfrozen_normalization_without_parameters_may_continue` in `tests/client/test_initial_layers.py`.
