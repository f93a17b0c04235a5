# An epoch that ended inside a split sample stopped a private training

- **Found by** a model acting as tester of the privacy fixes.
- **Symptom:** with `BatchMemoryManager` under Lightning or Hugging Face, the second epoch raised "no unused Poisson sample". 0.5.0 trained on, with a step of two samples. After an interruption, a new callback instead accepted such a step, and one record moved it by 1.93 clipping norms.
- **Cause:** both frameworks end an epoch after `len(loader)` batches, and Opacus only estimates that length. The optimizer kept the partial sum and added the next sample to it. A new callback's verifier had not counted the kept rows.
- **Fix:** the next epoch continues the sample, including the batches that workers had prefetched (`_SampleSplitter`). A new callback discards a partial sum.
- **Rejected without a prototype:** discarding the sum after each epoch. Large samples are cut more often, so that would select the steps by their sizes.
- **Cost:** none measured.
- **Tests:** `test_next_epoch_continues_a_split_sample` and `test_new_callback_discards_the_sum_of_an_interrupted_sample` in tests/client/test_private_steps.py
