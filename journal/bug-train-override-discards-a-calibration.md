# A module that overrides `train` lost the frozen temperature that its validation had fitted

**Found by** a model acting as tester of the callbacks. The change was discarded with the warning.

**Cause.** All frozen parameters below such a module were omitted, because `train` may fold an adapter into them.

**Fix.** Only the check of the hooks omits them. A folded weight differs before the first batch, and so does not count as fitted.

**Cost.** If the validation's batches themselves fold an adapter into a shared weight, its rounding error enters the update.

**Test.** `test_module_that_overrides_train_calibrates_a_frozen_parameter`.
