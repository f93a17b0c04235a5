# Voting on a difference

## Problem

A vote needed the synced model file. A disk of 125 MiB/s takes 6.1 s for 800 MB, so `int8` committed after 9.1 s there, whatever the link did. Its difference takes 1.6 s, and that of `int2` 0.4 s, which the gather hides.

## Order of work

`spec/storage.pml` came first. Each of its 12 rules gives a counterexample when it is removed. The simulator then got the invariant `stored_difference`, and a disk that drops the pages of a failed fsync. Of 100 seeds, 49 catch a difference without an fsync, 38 a chain and 16 a base that is pruned early. None caught a second fsync of the same full file, so a scripted scenario plants that bug.

## Options

| Question | Options | Choice |
|---|---|---|
| How is a model read that has no full file? | Rebuild the file first; decode each read | Decode (`DifferenceView`). Offline commands stay read-only, and a full disk still serves the model. |
| Where does a peer keep the quantized chunks that it serves? | In the scratch file as well; in the difference file | The difference file, which saves writing 200 MB twice. |
| When is the full file written? | During the gather; at the commit; later | At the commit, in windows of 4 MiB. 40 peers that share a disk stored their last votes 0.2 s late behind the others' writeback, so a model of up to 64 MiB waits 0.5 s. The gain of that delay was not measured. |
| What if the base is still being written? | Sync the own full file; wait for the base | Wait: the rest of one file is shorter than a whole one. |
| Where is the model until the commit? | Page cache; shared memory; nowhere | The page cache if it fits under the dirty page limit, and otherwise nowhere. Shared memory was not built: it pins a model on exactly the machines that lack memory. |

## Measurements

8 virtual machines with 4 cores and 16 GiB, ext4 limited to 125 MiB/s, 1 Gbit/s, 50 ms: `python -m benchmarks.close_round --parameters 200000000 --rounds 3 --training-seconds 7 --hosts ...`. Workload H has 40 machines and was not run. "Off" is the same commit with `MAX_STORED_DIFFERENCE_FRACTION = 0`. Runs alternated. A cell is the range of the rounds after the first, in seconds.

| Case | Commit of the code | Runs, off and on | Commit: off | On | Last adoption: off | On |
|---|---|---|---|---|---|---|
| `int8` | 690b086 | 3, 3 | 8.7 to 9.5 | 5.0 to 6.9 | 9.6 to 12.0 | 5.9 to 9.8 |
| `int8`, without `--training-seconds` | 690b086 | 0, 1 | | 5.6 to 5.9 | | 6.5 to 7.3 |
| `int2` | 690b086; the second run 90668dc | 1, 2 | 8.0 to 8.1 | 3.7 to 4.1 | 9.5 to 9.6 | 4.3 to 4.6 |
| Secure | 90668dc | 0, 1 | | 13.7 to 13.9 | | 16.2 to 16.4 |
| `lossless` | 690b086 | 1, 0 | 11.5 to 12.4 | | 13.0 to 14.4 | |
| `int8`, with the dirty page limits of a 4 GB machine | 690b086; on, 043913c | 2, 2 | 10.7 to 10.9 | 5.7 to 6.5 | 11.5 to 13.6 | 8.0 to 10.9 |

No target of H is met. With `int8` and `int2`, the sync adds about 10 ms after the gather, so the rest is the data path of workload A. A secure round spent 7.5 s between one site's submission and its vote on the decision. That includes the sync of the masked sums, and was not analysed.

The cost is a quarter more disk writes with `int8`. Rounds that follow each other faster than the disk writes both files, 7.7 s here, wait for the base.

## Wrong guess: the page cache can always hold the file

The first version only stopped starting the writeback early. That took `int8` from 9.1 s to 6.6 to 7.1 s, on the data path of 8d23844. Then the limits for dirty pages were lowered:

| `dirty_background_bytes` | Like a machine with | Commit |
|---|---|---|
| About 1.5 GB | 16 GB | 6.6 to 7.1 |
| 750 MB | 8 GB | 7.4 to 7.6 |
| 380 MB | 4 GB | 10.4 to 10.6 |

The kernel had up to 440 MB in flight, and the difference and the vote queued behind it. So above the limit the gather writes no full file. It hashes the model by decoding the difference again, the trainer gets it over HTTP in the same way, and a paced copy follows. That adoption takes about 2 s longer, so it is used only if the disk needs longer than that for the excess. A probe measures the disk's rate.

- **The first probe timed all of its 32 MiB.** One peer still waited 2 s for its sync, probably because the volume's burst made the disk look fast. The probe now writes 64 MiB and times the second half. All 16 syncs of the next run took at most 15 ms.
- **The first rule compared only the model with the limit.** A secure round keeps 1 GB of dirty temporary chunks, so the difference's fsync waited 6 s even with 16 GB. Counting the present dirty pages took the commit from 17.5 to 18.9 s to 13.7 to 13.9 s.

The scaling of the limit to a container's `memory.max` was not tried in a container.

## A power loss at full size

Each of the 8 peers was stopped as it logged a commit, and their power was cut about three minutes later. Five sites, a majority, had only the base and the difference, and `export` gave the committed bytes on each in 10 to 13 s. The other three had not stored the model yet, and said so.
