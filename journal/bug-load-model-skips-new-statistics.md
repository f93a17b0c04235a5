# `load_model` accepts a file without trained statistics

**Found by** a model acting as tester of the callbacks. A linear probe loaded with an accuracy of 0.49 instead of 0.996.

**Cause.** A new local `BatchNorm1d(affine=False)` beside a frozen backbone is trained, but `load_model` took it for frozen.

**Fix.** `load_model` requires the statistics of a local layer without a weight that has seen no batch. A model acting as tester of the clients showed that this refused the file of `save_model` too. Statistics with the hashes that such a file records are now accepted (`test_load_model_accepts_the_unused_statistics_that_save_model_has_recorded`).

**Test.** `test_load_model_requires_the_statistics_of_a_new_normalization_layer`.

**Cost.** If the script holds such a layer in evaluation mode and the site has no file of local tensors, an exported model needs `keep_local_tensors=True`. `test_statistics_of_a_frozen_layer_without_parameters_are_compared` used a layer that had seen no batch, which is not frozen; it now has pretrained statistics.
