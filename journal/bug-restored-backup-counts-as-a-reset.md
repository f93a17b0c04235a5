# A backup that was restored through `.data` counted as a reset

- **Found by** a model acting as tester of the trainers' fixes, on a real peer. 0.5.0 keeps the training.
- **Symptom:** a validation zeroed a local bias through `.data`, and copied its backup back. The committed bias was zero, and the round's training of it was lost without a warning.
- **Cause:** the watcher of resets relies on the version counter to notice a later write, and `.data` has its own counter.
- **Fix:** a parameter's fill through `.data` is no final reset if it ends with the committed values.
- **Cost:** a deliberate reset of a parameter to its committed values through `.data` is dropped, as in 0.5.0.
- **Open:** the same sequence on a buffer, for which `.data.zero_()` is more often a reset. An override of `Tensor.copy_` could tell them apart. It was not tried, because tensor subclasses may dispatch on that method's identity.
- **Test:** `test_backup_that_is_restored_through_data_keeps_the_training`
