# `save_model` keeps the module alive

**Found by** a model acting as tester of [the largest sizes](largest-sizes.md).

**How it showed.** The benchmark built a module of 8 GB, saved it and deleted it. Its process still held the 8 GB four minutes later, which left 2 GB of the machine's 32 for the page cache. `load_model` did the same.

**Cause.** A `ShardGroup` refers to the module and to its `RankGroup`, in which it registered two bound methods. Only a garbage collection frees that cycle, and a process that allocates few objects runs none. For a sharded module, the `RankGroup` is shared between calls, so it kept the last module for good.

**Fix.** The registered functions refer to the `ShardGroup` weakly.

**Test.** `tests/client/test_module_lifetime.py`.
