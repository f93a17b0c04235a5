# A deferred sample blames a healthy peer

**Found by** a model acting as tester of the plain data path, before any release had the cause.

**How it showed.** Two healthy sites submitted a float32 model of 1 GiB with an int64 index tensor of 21 MiB. Both peers answered 503 with "a stored result of the chunks [42, 43] is wrong", marked themselves faulty, and accepted only the repeated request. The entry named both in `faulty_members`, and `merge_mismatch` told the operators to test their memory. Without the index tensor, and with 0.5.0, nothing was reported.

**Cause.** A batch that had a chunk with index tensors, booleans or float64 took the codec as a whole. From 2,048 chunks on, the sample is computed again after its batch, and without such a chunk it took [the batch encoder](native-submission.md). The two give the same bytes, but round a chunk's distances differently if it has both matrices and vectors. The sample's comparison includes the distances.

**Fix.** The choice depends on the chunk alone: a submission checks and stores the two kinds of chunk as separate batches. A merge has no such fault, because its results have no distances.

**Rejected.** A tolerance in the comparison would have let small flips in a distance pass.

**Cost.** A batch with both kinds runs the self-test twice.

**Test.** `test_deferred_sample_passes_if_its_batch_has_a_chunk_that_needs_the_codec` in `tests/peer/test_native_submission.py`.
