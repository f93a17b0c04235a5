# `load_model` refuses the checkpoint of a LoRA on `nn.MultiheadAttention`

**Found by** a model acting as tester of the clients. 0.3.0 is affected too.

**Cause.** PEFT merges and unmerges that adapter in each forward pass, so the frozen weights drift by rounding errors. `save_model` records their hashes, which the original backbone does not have.

**Open.** Undoing a frozen parameter's change below 1e-5 of its norm at each update was tried. A module with such rounding then loaded its file, but a script that changes such a parameter by 1e-6 per step, as a slow average does, lost those changes and no longer equalled its training alone. The site's history has the drifted values, so `load_model` works with its `genesis_path`.

**Test.** `test_checkpoint_of_a_backbone_that_each_forward_pass_rounds_fits_the_original` in `tests/client/test_module_kinds.py` is expected to fail.
