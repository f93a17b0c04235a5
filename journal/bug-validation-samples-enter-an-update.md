# Validation samples in a frozen parameter entered the update

- **Found by** a model acting as tester of the callbacks, as a lead that the test reproduces. 0.3.0 was not affected.
- **Symptom:** a Lightning `validation_step` copied its batch into a shared `Parameter(requires_grad=False)`, and the site submitted it.
- **Cause:** [keeping a validation's fit](bug-validation-hook-change-is-lost.md) excluded only buffers, but scripts use frozen parameters as buffers too.
- **Fix:** only a trainable parameter or a single value is kept.
- **Test:** `test_validation_samples_in_a_frozen_parameter_stay_at_the_site`.
- **Cost:** a frozen vector of temperatures is discarded with a warning, and must be trainable or local.
