# A checkpoint was refused after a BatchNorm with `affine=False` was unfrozen

**Found by** a model acting as tester of the callbacks. A trainer that restarts frozen, from a checkpoint of the round that first changes the statistics, gets "frozen local tensor ... has other values than in the study".

**Cause.** A layer's initial values are written at the first gradient of its own parameters, and this one has none.

**Fix.** Such a layer is unfrozen only at the load of a model, so its values are written then. The file stays until its statistics are stored.

**Cost.** One small file per such layer, for one round.

**Tests.** `test_checkpoint_of_an_unfrozen_normalization_without_parameters_may_continue` and the one after it in `tests/client/test_initial_layers.py`.
