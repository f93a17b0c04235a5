# Interleaved shards loaded the wrong rows, and sent uninitialized memory

**Found by** a model acting as tester of the connectors.

**Symptoms.** With Transformers' `packed_colwise`, a site reported a loss of 5.29 for a model whose loss is 5.51, and a quarter of that tensor's update was uninitialized memory.

**Cause.** PyTorch describes a lone `_StridedShard` as one box that starts at the shard's first index. The check added up the boxes' sizes, so overlapping boxes with a gap passed.

**Fix.** The boxes must partition the tensor, or every rank raises at the start. That also excludes interleaving: if the first shard skips an index, another shard starts inside its box, and so on for the later shards. So the check needs no private placement class.

**Cost.** Such layers are refused. Supporting them would need several boxes per rank.

**Test.** `test_unsupported_or_differing_module_is_refused_on_all_ranks`
