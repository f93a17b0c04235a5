# `load_model` skipped a loss's trained parameters in a module that was frozen for inference

**Found by** a model acting as tester of the clients, with the class centers of a cosine loss.

**Cause.** A loss's frozen parameter counts as the site's own, like class weights.

**Fix.** If the module has no trainable parameter, its flags tell nothing, and every parameter that the file has is loaded. In a study of format 4, the callback and `load_model` with its genesis do so whatever the flags. Before, a trainer that started with the centers frozen neither loaded nor merged them.

**Cost.** Such a module, and every site of a new study, also gets the founder's class weights, if they are a parameter and the initial model is not from `save_model`.

**Open.** In an earlier study, or without `genesis_path`, a loss's frozen parameter beside trainable ones keeps its values, and `load_model` warns. For existing files, no rule on the arguments is right: a file of `save_model` with a trained parameter has the same bytes as a whole `state_dict` with class weights, which 0.3.0 keeps (`test_load_model_keeps_class_weights_that_a_whole_state_dict_contains`). A catalog lists only what the file omits, and a genesis has no hash of a single shared tensor.

**Failed attempts.** Loading the parameter always overwrote the class weights in that test. A marker in the metadata of `save_model` gave the file another SHA-256 than its round's `model_hash` (`test_new_study_loads_and_merges_a_loss_parameter_that_is_frozen_at_the_start`), and cannot reach exports or existing files.

**Not tried.** A comparison with the initial model needs a peer that still has it.

**Tests.** `test_load_model_sets_the_trained_loss_parameters_of_a_frozen_module` and the three after it in `tests/client/test_module_kinds.py`.
