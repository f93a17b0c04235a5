# A cached quantized tensor crashed a Lightning trainer

- **Found by** a model acting as tester of the trainers' fixes.
- **Symptom:** if `evaluate_model` called `validation_step`, and that added to a dictionary of quantized tensors, the trainer ended with SIGSEGV. It ran on 0.5.0.
- **Cause:** the restoration of the module's attributes compared the bytes of each strided tensor, which a quantized or nested one does not support.
- **Fix:** only the content of dense tensors is compared and restored.
- **Sibling:** a cache in a submodule kept its new value while its key in the module was restored. The attributes of all submodules are now restored. So are those of [other objects](bug-validation-outputs-in-other-objects.md).
- **Cost:** a change in place to a quantized tensor stays.
- **Tests:** `test_container_of_a_tensor_without_plain_storage_is_restored` and `test_cache_in_a_submodule_matches_its_key_in_the_module` in tests/client/test_validation_state.py
