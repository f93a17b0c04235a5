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

Only a tensor whose load is a plain copy is overwritten. A layer with its own load code gets its tensors through `load_state_dict` as before. A tensor on an accelerator, with other strides or in shards passes through a buffer of 16 MiB, or of its own size.

A signal's handler may save a checkpoint while threads write to the module, or raise in the middle of a copy or a collective operation. One function, `defer_signals`, delays all handlers for such a block, none of which waits for the peer.

## Other changes

| Change | Own gain |
|---|---|
| Updates and `save_model` convert one tensor at a time. | `save_model` of 805 MB of transposed tensors: 0.02 models instead of 1.00. `load_model` already mapped its file, and needs 0.00. |
| Plain tensors are copied without `load_state_dict`, which filters all keys for each child of a container. | 20,000 tensors: 15 s per round, instead of no result. |
| A round reads the `state_dict` 5 times instead of 21. | Those reads take 2.1 s instead of 10.1 under the profiler. Without it, the rounds of 13 to 17 s showed no gain beyond the noise, and plain HTTP took 7 to 12 s. |
| Large copies use huge pages. | 0.2 CPU seconds per GB instead of 1.0 |
| Copies, comparisons and sums use the cores that PyTorch's threads leave idle, as under `torchrun`'s `OMP_NUM_THREADS=1`. | Not measured alone |

Rank 0 of four [sharded](sharded-trainers.md) ranks needed 0.66 models with 800 MB, of which 0.25 is its committed shard. Single tensors of 50 MB, which the benchmark gathers too, weigh heavily at that size. A run with 2.15 GB did not finish in 170 s on four overloaded cores.

An evaluation of the local weights, or a validation between two merges, still copies the trained weights, because the callback undoes whatever its forward passes write. The peak is then 2 models. `Client` keeps 2 as well, since the previous task's arrays belong to the script.
