# A Lightning validation hook's change of one shared parameter was lost without the promised error

**Found by** a model acting as tester of the clients: a fitted temperature stayed at 1.0.

**Cause.** The check raised only if most sampled values had changed, because a forward pass may clamp or mask a parameter in place.

**Fix.** The shared tensors are also compared after the start hooks and before the end hooks. A parameter that differs at the end, and that the batches did not change, raises with its name. Frozen weights of a layer with its own `train` are exempt, since folding an adapter leaves a rounding error. So is what a forward pass in a start hook changes, for which a model acting as tester showed a false error. A first version exempted that whole hook, and another such tester showed that this hid a calibration. The first pass of each outermost layer now costs two comparisons.

**Rejected.** Keeping the change: it is computed from the committed model, so it could undo the round's training, and the final model must stay the ledger's. A first attempt only warned.

**Open.** A change in `validation_step` or in a hook of a batch cannot be told from a clamp in the forward pass. It is discarded with a warning, like a change of a shared buffer, or one in the study's last validation.

**Cost.** Two more comparisons of the shared tensors per validation. Not measured. A hook that only clamps a parameter raises too.

**Tests.** `test_validation_hook_that_changes_one_shared_parameter_raises` and the three after it in `tests/client/test_lightning.py`.
