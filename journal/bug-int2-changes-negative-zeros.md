# `int2` gave noise to pruned weights whose zero changed its sign

- **Found by** a model acting as tester of the merge in format 6.
- **Symptom:** the sites multiplied a matrix by a mask that changed between rounds. Weights that were zero in the base and in every update became nonzero.
- **Cause:** such a product is -0.0 at some sites, so the element was neither unchanged by its bits nor [newly pruned](bug-pruned-weights-stay-near-zero.md). A block protects its zeros only while none of them is trained again.
- **Fix:** in format 6, a site gives those zeros the base's bits before it encodes them (`merge/codecs/pruning.py`). Format 5 keeps the error, because its bits are fixed.
- **Test:** `test_zeros_of_either_sign_remain_while_other_zeros_are_trained_again` in `tests/merge/test_pruning.py`.
- **Cost:** one more copy and scan of each chunk that misses the batch encoder, which was not measured.
