# Lightning: a checkpoint in `training_step` broke the backward pass

**Found by** a model acting as tester of the clients: "modified by an inplace operation" in a script that ran with 0.3.0.

**Cause.** The checkpoint swaps the committed model in and out, which advances the tensors' versions.

**Fix.** In `training_step`, `on_before_zero_grad` and `on_before_backward`, the versions are restored with the values. Elsewhere they advance, because a script's cache may depend on them.

**Test.** `test_checkpoint_between_a_forward_and_its_backward_pass` and `test_checkpoint_in_on_before_zero_grad` in `tests/client/test_lightning.py`.
