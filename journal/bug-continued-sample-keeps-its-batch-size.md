# A continued private sample ignored a smaller physical batch size

- **Found by** a model acting as tester of the privacy fixes.
- **Symptom:** a script that halved `max_physical_batch_size` after an out-of-memory error got the same 51 rows again, down to a limit of 1. It ran on 0.5.0.
- **Cause:** the next epoch continues an interrupted sample, whose batches had been split for the former limit.
- **Fix:** each batch is split when the sampler yields it.
- **Cost:** none measured.
- **Test:** `test_continued_sample_uses_a_reduced_physical_batch_size` in tests/client/test_private_steps.py
