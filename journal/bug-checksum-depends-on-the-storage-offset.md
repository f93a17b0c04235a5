# A swap of the weights through a flat vector was refused

- **Found by** a model acting as tester of the trainers' fixes, on a real peer. 0.5.0 accepts the script.
- **Symptom:** after `vector_to_parameters` had restored the same values, the next step raised "changed outside a training step". It took a tensor above 64 KiB that follows an odd number of elements.
- **Cause:** `sum_bytes` chose its word size by the storage offset, so equal values had different sums.
- **Fix:** the word size follows only from the length, and a misaligned tensor is copied first.
- **Cost:** one temporary copy of each misaligned tensor per checksum. Not measured.
- **Test:** `test_swap_through_a_flat_vector_is_accepted`
