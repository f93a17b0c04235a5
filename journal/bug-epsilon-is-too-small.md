# The ledger's epsilon was too small

- **Found by** models acting as testers (public interfaces, assumptions, results).
- **Symptom:** the ledger had 0.79 for a real 141 with 64 crops per record. It also had too little after ghost clipping with the script's own loss, a parameter that a layer initialized from a batch, five samples joined by `signal_skip_step`, and adaptive clipping in Opacus 1.5.
- **Cause:** the callback declared the optimizer's attributes, and refused only a list of known mistakes.
- **Fix:** it verifies each step before the noise (`torch/private_steps.py`): the rows match an unused Poisson sample, the clipping matches the noise, and the parameters are those of the last step. It accepts only the classes of Opacus 1.5.3, 1.5.4 and 1.6.0 whose source was read. That replaces the checks of `max_norm` and of the process's loaders.
- **Siblings, from Opacus's source:**
  - Ghost clipping multiplies a loss of shape (n, 1) by n factors, which broadcasts and clips nothing. An existing test trained so.
  - A scheduler of `max_grad_norm` lowers the noise, but not the ghost or per-layer clipping norm.
  - Ghost clipping omits the norm of a parameter that is unfrozen later.
  - The distributed sampler drops empty samples, which raises the rate of the others.
  - Adaptive clipping in 1.6.0 releases an uncentered count over the true size of the last physical batch. The callback now centers it.
- **Rejected without a prototype:**
  - The bound on the sum's norm alone. An unclipped record passes it while its gradient is small enough, so the ghost backward pass is verified itself.
  - Matching steps with an iterator's samples in order. Workers prefetch samples that a `break` discards, and equal sizes would then refuse correct scripts.
- **Open:** a gradient that depends on other records, and a script that selects batches. Rows and norms show neither (`test_mixed_records_and_selected_batches_are_refused`, expected to fail).
- **Cost:** each step reads the trained parameters twice and the sum once, and ghost clipping reads each batch's gradients twice. Several ranks exchange one more message. A clamp needs `modify_model`, and each new release of Opacus needs a review.
- **Tests:** tests/client/test_private_steps.py, of which 41 cases fail without the two fixes.
