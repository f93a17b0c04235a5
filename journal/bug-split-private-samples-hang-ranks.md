# Ranks hung if `BatchMemoryManager` split their private samples

- **Found by** a model acting as tester.
- **Symptom:** two ranks with split samples and epochs of a fixed length never finished.
- **Cause:** each rank split its own part of a sample, so the ranks had different numbers of physical batches. Their backward passes and epoch hooks then entered different collective operations.
- **Fix:** the ranks share a secret key, from which each computes the whole sample. All split their parts into as many batches as the largest part needs. A rank that draws an extra sample loses that agreement, but no privacy, because it uses only its own records.
- **Rejected, not built:** a collective operation in the sampler would hang if one rank alone reads a batch. A fixed bound on the size wastes batches, and can be exceeded.
- **Cost:** each rank draws 8 bytes for every record of the site instead of its own. A smaller part can get empty batches.
- **Test:** `test_all_ranks_stop_at_the_budget`, with `split`
