# The trainer's memory and its share of a round

**Problem.** With 805 MB, a trainer held 2.14 models beside its module: the committed model, and a spare buffer for the next download. On a GPU, the update was a third copy. The target is 1.1. With 20,000 tensors, two rounds had not finished after 340 s.

The figures are from `benchmarks.large_model`. Unless stated, they are single runs with two sites on four cores of a machine whose load was above 100.

## Roofline

One core sums bfloat16 values at 7.7 GB/s and float32 values at 17, copies at 5 to 10, and computes BLAKE3 at 5 to 7. A round needs these passes in the trainer:

| Pass | CPU seconds for 805 MB | In series with the peer |
|---|---|---|
| Search for non-finite values | 0.1 | Yes |
| Copy into the ring, and digest | 0.26 | No: 3 GB/s is twice the peer's SHA-256 |
| Read the model, and digest | 0.25 | Yes |
| Copy between the module and the committed copy | 0.15 | Yes |

So about 0.6 CPU seconds per GB are in series, or 0.17 s for 2.15 GB on eight cores, if the memory's bandwidth allows. The rest of the blocked time is the peer's.

## Where a download goes

The committed model is needed between two merges: for validations and checkpoints, FedProx, and the restoration after an error. It must stay intact until the next one is verified.

| Option | Result |
|---|---|
| A mapping of the peer's file as the committed copy | Not built. It needs no memory, but [follows a later corruption of the file](hand-over.md#models). |
| Download into the committed copy | Not built. A failed download leaves no committed model. Restoring the module first would fix that, for a third pass. |
| **Download into the module, and then copy** | 1.16 models instead of 2.14, with the same two passes. With 2.15 GB and one site it is 1.03. |
| The same, with the copy in the background | Not built. It would save 0.15 CPU seconds per 805 MB, for a second read and a wait in every use of the copy. |

The module's submitted update is not needed after the commit. If the download fails, the overwritten tensors are restored from the committed copy. That copy's buffer is reused only if no view of it is left, so a checkpoint that a thread is still writing stays intact, for the price of a second buffer.

Only a tensor whose load is a plain copy is overwritten. A layer with its own load code gets its tensors through `load_state_dict` as before. A tensor on an accelerator, with other strides or in shards passes through buffers of 32 MiB in all, in ranges of rows.

A signal's handler may save a checkpoint while threads write to the module, or raise in the middle of a copy or a collective operation. One function, `defer_signals`, delays all handlers for such a block, none of which waits for the peer.

## Other changes

| Change | Own gain |
|---|---|
| Updates and `save_model` convert one tensor at a time. | `save_model` of 805 MB of transposed tensors: 0.02 models instead of 1.00. `load_model` already mapped its file, and needs 0.00. |
| Plain tensors are copied without `load_state_dict`, which filters all keys for each child of a container. | 20,000 tensors: 15 s per round, instead of no result. |
| A round reads the `state_dict` 5 times instead of 21. | Those reads take 2.1 s instead of 10.1 under the profiler. Without it, the rounds of 13 to 17 s showed no gain beyond the noise, and plain HTTP took 7 to 12 s. |
| Large copies use huge pages. | 0.2 CPU seconds per GB instead of 1.0 |
| Copies, comparisons and sums use the cores that PyTorch's threads leave idle, as under `torchrun`'s `OMP_NUM_THREADS=1`. | Not measured alone |

## Evaluations

An evaluation of the local weights, or a validation between two merges, must copy the trained weights, because the callback undoes whatever its forward passes write. The peak was 2 models.

| Option | Result |
|---|---|
| Swap the module with the committed copy | Not built. A write in the block would destroy the committed values, and a checkpoint's writer may hold views of them. |
| Copy only the tensors that earlier evaluations have changed | Not built. An embedding's `max_norm` may first apply to the trained values. |
| `torch._lazy_clone` | Not built. The writer gets the new storage, which FSDP and the guard's samples would not follow. |
| One unnamed file | 0.5 to 1.5 s per GB in one thread, against 0.2 CPU seconds in memory |
| **One unnamed file per core, above 256 MiB** | 0.4 to 1.2 CPU seconds per GB, and 3.3 in a first run. The peak with 805 MB is 1.08 models. |

The copy still occupies the page cache, but the kernel can write it out instead of killing the trainer. The price is those CPU seconds in each evaluation, and disk writes if it is long. The files are in `TMPDIR`, because a site directory may be on a network. Without room there, the copy is in memory as before.

## `Client`

The loop's variable still holds the previous task while the next model arrives, and its arrays belong to the script. No default can reuse them, so the peak stays at 2.02 models. With `destination`, the download goes into the script's own arrays, and the peak beside them is 0.08 with 805 MB.

## CUDA

Each copy between a CUDA tensor and the CPU, of 1 MiB or more, passes through PyTorch's cached pinned buffers in ranges of 8 MiB, on the caller's stream. A comparison stops at the first range that differs, where it used to copy the whole tensor to new memory. The committed copy itself is not pinned: PyTorch rounds such an allocation up to a power of two, and never frees it.

**This code has not run on a GPU**, because none could be obtained. On the CPU, tensors with other strides take the same ranges, but not the pinned buffers. `tests/differential/test_large_tensors.py` uses CUDA and a second stream if it can, `benchmarks.large_model --device cuda` times a round, and `benchmarks.model_quality language-model` measures each encoding at 202 million parameters. That workload has only run at a toy size.

## 20,000 tensors

A round costs the callback about 0.2 ms of CPU time per tensor on a loaded machine, in 15 walks over the module and about 30 small calls per tensor. No single one has more than a quarter.

| Change | CPU seconds per round |
|---|---|
| Before | 5.7 to 6.6 |
| Tensors that the download has overwritten are not loaded again, and parameters are matched by name before their storage | 3.8 to 5.7 |
| No garbage collection during the walks, which had taken 0.8 to 1.3 s | 3.7 to 4.2. The collections only moved, so this was removed. |

Only a cache of the module's structure across rounds would remove the rest. It was not built, because a script may replace any layer or tensor, and noticing that is the purpose of the walks.
