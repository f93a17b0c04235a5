# `load_model` refused a LoRA model with a BatchNorm in `modules_to_save`

**Found by** a model acting as tester of the clients, with SegFormer. The script ran with 0.3.0.

**Cause.** PEFT's unused `original_module` may differ between sites, so it does not count as frozen. Its statistics thus counted as trained, and were required.

**Fix.** They no longer count as trained.

**Test.** `test_load_model_needs_no_statistics_of_an_original_that_peft_has_replaced` in `tests/client/test_module_kinds.py`.
