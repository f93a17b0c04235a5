# A large frozen backbone kept the values of a model that `use_committed_model` had loaded

**Found by** a model acting as tester of the callbacks. After a block that loaded an EMA, or cast the module to bfloat16 and back, only the first 256 MiB of frozen local parameters were restored. The site trained on the rest without a log line.

**Cause.** The block restored only the tensors of the snapshot. The larger ones have a disk copy instead.

**Fix.** It also restores each parameter that differs from the disk copy that it had at the entry. A nested block first moves the changed ones into the snapshot, so that it keeps the enclosing block's writes. Without room for the copies, the README's known issue applies.

**Cost.** One more comparison of the disk copies in a nested block or a hook's block. Not measured.

**Test.** `test_large_frozen_parameter_is_restored_after_a_block_that_loads_another_model`.
