# Sharded trainers

**Problem.** The callbacks refused FSDP2 and DTensors, so a model that needs several GPUs could not take part. The target is 4 billion parameters, with no rank holding the whole state.

## Who sees a DTensor

| Option | Result |
|---|---|
| `get_model_state_dict` and `set_model_state_dict`, with whole tensors on rank 0 | Not built. Rank 0 holds the whole model, and every checkpoint or validation on the committed model becomes several collective copies. |
| A second implementation of the tensor access | Not built. The selection, the guard, the local tensors and the continuity check all read the module, and each would need two paths. |
| Whole local tensors on every rank | Not built. Replicated buffers differ between ranks, so the ranks would decide differently how often to gather, and deadlock. |
| **`get_state` returns this rank's shards** | Chosen. All comparisons, snapshots and restorations work on plain tensors without communication. |

The whole values are needed in four places: the update, the download, the hashes of frozen tensors, and the files of local tensors. All four run on rank 0, while the other ranks wait in `run_on_rank_zero`. That wait already served requests, for a checkpoint in `on_merged_model`. So rank 0 requests a batch of at most 32 MiB whenever it needs it. A tensor above 8 MiB moves in ranges of rows, and only the files of local tensors need it in one piece. A repeated upload after a restart of the peer needed no code.

A shard's position comes from `__create_chunk_list__`, which `torch.distributed.checkpoint` uses too. The ranks exchange their positions once, and refuse a tensor that they do not cover exactly. That admits FSDP2, HSDP, tensor parallelism and their combination, and refuses partial placements and pipeline parallelism.

The ranks do not talk to the peer themselves. It takes an update as one ordered stream, and ranks on other machines cannot reach it anyway. The price is that all bytes pass through rank 0 and gloo.

## What sharding changes

- After a forward pass without a backward pass, FSDP's root still holds gathered parameters, and would not see a load. `get_state` reshards first. The guard's samples follow the sharded parameter, not the one that is registered.
- FSDP calls no `register_hook` of a sharded parameter. So a training forward pass counts as a gradient, and the initial values of a local layer are not kept at its first gradient: a restart refuses such a checkpoint instead.
- An empty shard has the null address, so ties are recognized by the storage.
- A frozen DTensor looked like a quantized parameter, because both are wrapper subclasses.
- Only some shards of a tensor may change, become non-finite or get a gradient. The ranks combine those flags before each update.
- A hook that runs a forward pass or saves a checkpoint needs all ranks, so `on_merged_model` and `on_revert` run on each.
- `use_committed_model` stays free of communication. What it writes to local tensors is stored with the next update, or at the end.

## The timeouts at 2.15 GB

Two runs of `benchmarks.large_model --ranks 4` had timed out, and a hang was not excluded. With a longer timeout the same code finished in 220 s on three shared cores, of which the callback blocked for 56 s. The stacks showed the rest: to check the models, every rank gathered every tensor three times per round, and hashed the whole model. Those tensors also counted as rank 0's memory.

The benchmark now samples each rank's own shards, and only rank 0 hashes, one shard at a time. With that and the ranges of rows, the run took 115 s on the same cores, and rank 0 held 0.30 models beside its module instead of 0.62. Its committed shard is 0.25. The two changes were not measured apart.

## Tests

`tests/differential/test_sharded.py` runs each script on two to four CPU ranks in a study with a second site, and then alone, where it loads the study's models through PyTorch's own `distribute_tensor`. All weights after all steps must be equal, and each model must be the exact mean. With one site, a load would change nothing and prove nothing.

Accelerate selects FSDP only for accelerators, so the test sets its state by hand and runs its FSDP2 code on CPUs. Transformers' `DistributedConfig` runs unchanged. Nothing has run on a GPU or with NCCL, and only PyTorch 2.13 was tried.

The first version of the test reused a process for different ranks, and failed without the callback: DTensor caches a process's position in a mesh.
