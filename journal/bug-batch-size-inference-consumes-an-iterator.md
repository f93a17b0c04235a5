# The ledger got the score of only the first batch

- **Found by** a model acting as tester of the callbacks, as a regression of [the inferred batch size](bug-evaluate-model-score-differs-from-the-validation.md).
- **Symptom:** with `validation_step(self, dataloader_iter)` in `evaluate_model`, the ledger had 1.368 for a loss of 1.263.
- **Cause:** Lightning's inference of the batch size consumed the iterator at the first `log`.
- **Sibling:** another tester saw it iterate over each element of a NumPy array, for 1 s per four images.
- **Fix:** only mappings, lists, tuples and dataclasses are searched for a tensor.
- **Cost:** other batches have equal weights unless `log` gets `batch_size`.
- **Test:** `test_log_in_evaluate_model_consumes_no_batch_of_an_iterator` and the one after it.
