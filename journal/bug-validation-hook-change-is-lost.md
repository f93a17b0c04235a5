# A Lightning validation hook's change of one shared parameter was lost without the promised error

**Found by** a model acting as tester of the clients: a fitted temperature stayed at 1.0.

**Cause.** The check raised only if most sampled values had changed, because a forward pass may clamp or mask a parameter in place.

**Fix.** The shared tensors are also compared after the start hooks and before the end hooks. A parameter that differs at the end, and that the batches did not change, raises with its name. Frozen weights of a layer with its own `train` are exempt, since folding an adapter leaves a rounding error. So is what a forward pass in a start hook changes, for which a model acting as tester showed a false error. A first version exempted that whole hook, and another such tester showed that this hid a calibration. The first pass of each outermost layer now costs two comparisons.

**Rejected.** Keeping a hook's change: it is computed from the committed model, so it could undo the round's training, and the final model must stay the ledger's. A first attempt only warned.

**Changes by batches.** A change in `validation_step` cannot be told from a clamp in the forward pass, so it cannot raise, and was discarded. A parameter's new value is now written into the next update, if that round's training has left the parameter unchanged. Writing it back at once would depend on whether the validation directly follows a merge, when no parameter has changed yet. It costs one comparison of the shared tensors in such a round (`test_validation_step_calibrates_a_shared_parameter`).

**Open.** A change of a shared buffer is still discarded with a warning, like one in the study's last validation. Applying the same rule to buffers was tried: it kept a threshold, but also published a buffer with a validation batch's values, which 0.3.0 never sent. The two scripts make the same calls (`test_validation_shares_a_threshold_in_a_buffer_but_no_sample`). Hugging Face's evaluations, which have no `validation_step`, keep no change.

**Cost.** Two more comparisons of the shared tensors per validation. Not measured. A hook that only clamps a parameter raises too.

**Tests.** `test_validation_hook_that_changes_one_shared_parameter_raises` and the three after it in `tests/client/test_lightning.py`.
