# A weight constraint in a forward pass ended the training

**Found by** a model acting as tester of the clients, with EEGNet's max-norm head in Lightning, and with `Embedding(max_norm=1)` after a baseline evaluation. 0.3.0 was affected too.

**Cause.** A Lightning validation raised if most sampled weights had changed, even by its batches. And the first training pass constrained the loaded weights to the values that an earlier pass had left, which looked like a restored backup.

**Fix.** A validation raises only if most weights change after its batches. A swap inside the batches raises once a later hook has put the committed model back over the training. At a trainer's first load, a return before the optimizer's step counts only if the replaced and the loaded weights differ in a sign.

**Cost.** A backup with the signs of all sampled weights of the first model is refused one load later. A swap in a validation's batches is not noticed if the script bypasses Lightning's `backward`.

**Tests.** `test_constraint_of_all_weights_in_a_validation_step_does_not_end_the_training` and the two after it in `tests/client/test_lightning.py`, and `test_constraint_of_a_forward_pass_before_the_training_is_no_copy_of_the_weights` in `tests/client/test_module_kinds.py`.
