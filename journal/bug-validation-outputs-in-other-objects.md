# Lightning's validation included outputs that `evaluate_model` had left in other objects

- **Found by** a model acting as tester of the trainers' fixes.
- **Symptoms:** if `evaluate_model` called `validation_step`, outputs in a variable or in an object such as a MONAI metric entered the next validation. A cache there no longer matched its restored key in the module.
- **Cause:** only the attributes of the module and its submodules were restored.
- **Fix:** the same rule covers the global and enclosing variables of the module's methods, and the plain objects that those or the attributes refer to. An object with a file, socket, thread or lock is omitted, because a writer's position must not go back. A scalar variable counts only if those methods assign it, so a signal handler's flag stays.
- **Siblings, found by a review of the earlier fixes:** a tensor that the step resized in place made the restoration raise. The outputs of a step that raised stayed. A persistent buffer that the step replaced with another shape lost its key. NumPy arrays and lists inside tuples were not restored.
- **Second fix:** the search also starts from the Trainer's callbacks, data module and validation data sets. Of a data set, only the identity and length of each attribute are read. An object with seekable files is restored if the evaluation has neither moved nor opened one.
- **Open, with no fix possible:** outputs in an object that writes its file, or that has a lock, socket or thread, stay. A writer's list of offsets and a collector's list of outputs get the same appends, and need opposite actions. So does a list to which another thread appends.
- **Cost:** each call of the step reads the attributes of up to 256 more objects twice, and checksums their arrays. Not measured.
- **Tests:** `tests/client/test_validation_state.py`, and `test_outputs_in_another_object_omit_the_calls_of_evaluate_model`
