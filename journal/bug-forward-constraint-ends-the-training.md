# A weight constraint in a forward pass ended the training

**Found by** a model acting as tester of the clients, with EEGNet's max-norm head in Lightning, and with `Embedding(max_norm=1)` after a baseline evaluation. 0.3.0 was affected too.

**Cause.** A Lightning validation raised if most sampled weights had changed, even by its batches. And the first training pass constrained the loaded weights to the values that an earlier pass had left, which looked like a restored backup.

**Fix.** A trainer's first continuity check omits the weights of embeddings with `max_norm`, unless it samples no others.

**Failed attempts.** Both were undone, because they replaced a false refusal by a silent loss. A model acting as tester of the callbacks showed that.

- The first check ignored a return to weights with the same signs. A fine-tuning script that loaded an old checkpoint after `on_train_begin` then undid seven rounds.
- A swap in a validation's batches raised only once a training hook had put the committed model back. A max-norm layer or a direct `loss.backward()` hid that, and the model kept 3 of 18 steps. Loading the best checkpoint in `on_train_end` also counted as such a swap.

**Open.** As in 0.3.0, a constraint that changes most weights in a Lightning validation raises, and so can a custom one that has run before `on_train_begin`.

**Cost.** The first continuity check does not notice a replacement of only those embeddings.

**Tests.** `test_constraint_of_all_weights_in_a_validation_step_does_not_end_the_training` and the two after it in `tests/client/test_lightning.py`. In `test_module_kinds.py`: `test_old_checkpoint_with_the_signs_of_the_committed_model_is_refused`, `test_renormalization_before_the_training_is_no_copy_of_the_weights` and `test_constraint_of_a_forward_pass_before_the_training_is_no_copy_of_the_weights`.
