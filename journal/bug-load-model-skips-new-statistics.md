# `load_model` accepts a file without trained statistics

**Found by** a model acting as tester of the callbacks. A linear probe loaded with an accuracy of 0.49 instead of 0.996.

**Cause.** A new local `BatchNorm1d(affine=False)` beside a frozen backbone is trained, but `load_model` took it for frozen.

**Fix.** `load_model` requires the statistics of a local layer without a weight that has seen no batch.

**Test.** `test_load_model_requires_the_statistics_of_a_new_normalization_layer`.

**Cost.** If the script holds such a layer in evaluation mode and the site has no file of local tensors, `load_model` needs `keep_local_tensors=True`. `test_statistics_of_a_frozen_layer_without_parameters_are_compared` used a layer that had seen no batch, which is not frozen; it now has pretrained statistics.
