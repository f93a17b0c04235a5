# A private Hugging Face training could not resume inside an epoch

- **Found by** a model acting as tester of the privacy fixes.
- **Symptom:** with `BatchMemoryManager`, `resume_from_checkpoint` raised "no unused Poisson sample". 0.5.0 trained on.
- **Cause:** Accelerate's `skip_first_batches` discards physical batches whose signals the optimizer has already queued. The optimizer applied those signals to later batches, so a step spanned two samples.
- **Fix:** in a private training, such an epoch omits as many batches at its end instead. Each Poisson sample is new, so the first ones repeat nothing.
- **Rejected without a prototype:** setting `ignore_data_skip`, which does not reach a script that calls Accelerate itself.
- **Cost:** none measured.
- **Test:** `test_resumed_epoch_skips_no_part_of_a_split_sample` in tests/client/test_private_steps.py
