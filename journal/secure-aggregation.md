# Secure aggregation

[docs/secure-aggregation.md](../docs/secure-aggregation.md) says what it hides. [ring-arithmetic.md](ring-arithmetic.md) has the codes, and `spec/unmasking.pml` the model check.

## Design

A masked update is the site's codes, plus the keystream of a fresh self seed, plus or minus that of a pair seed with each other member of its group. Pair seeds derive from the members' keys and the previous entry's hash, so their masks are computed while the site trains.

| Step | What differs from a plain round |
|---|---|
| Submit | The update stays at the site unencoded. Its header has the amplitudes from which the leader checks the scale. |
| Scatter | Owners pull masked codes. Each member of the group pulls its encrypted Shamir shares of the site's seeds, with a majority as the threshold. A new scale takes a new self seed and a new upload. |
| Reduce | Owners add the masked chunks, and up to two other members copy each sum. |
| Decide | Once the sums and shares are held, a decision fixes the list and the scale. Each listed group has at least three updates. |
| Unmask | Members release the shares of the listed sites' self seeds, and of their pair seeds with unlisted members, for the decided list only. The gather is that of `int8`. |

The sums of two lists reveal their difference, so a decided list is merged whole or not at all. If neither its sites nor enough shares and copies remain, the round keeps the base model and records `sum_unrecoverable`.

## Unrecoverable sums

At least 28 of 260 simulator schedules lost a sum. In the four that were replayed, several members had restarted between the upload and the unmasking, and shares and masked sums were only in memory.

| Option | Result |
|---|---|
| Sync the update at its site | Not built: 800 MB more per round, and no help if that site stays away |
| Sync the shares and sums while the list is being decided | Not built: a power loss at the decision still loses the round |
| Sync them before reporting them as held (kept) | 23 MB per member at 800 MB and 40 members. 4 of the same 260 schedules lose a sum, and 5 of 800. Each of those has a wiped or rolled-back disk. |

The first version wrote the shares in the clear, and a site's own shares are its seeds. They are now encrypted with its key.

The leader gave a sum up after four failure timeouts, which is shorter than a reboot. Giving up costs one interval of training, so it now waits as long, up to 5 minutes, if the offline members could complete the sum.

The three holders of a sum were adjacent in the member order. On 40 machines, cutting off 10 adjacent members at the decision stalled a round for 40 s. The holders are now a third of the order apart, which only the simulator and local peers have checked.

## Repeated updates

After a revert or a lost sum, a deterministic trainer submits the same weights again, and the difference of the two sums is the update of a site that is missing from one.

| Option | Result |
|---|---|
| The peer refuses a repeated update (3f5d702) | **Wrong.** If all trainers are deterministic, the base model never changes again, and the study stops. |
| Two lists on one base model must differ in no site or in three | Not built: a study of four that has lost a member stops, even with random trainers. |
| That rule, only for updates that their sites declare as exact repeats (kept) | An unchanged list merges, a large study leaves out up to two more sites, and a small one waits for other weights. |

The first version of the rule counted updates instead of sites, dropped the smallest sites, which hide nothing, and took a repeat with another weight for one that cancels. The review found all three.

## Fingerprints in the header

The SHA-256 and the manifest hash of the plain bytes confirmed a guessed update, and so did the 53 bits of its distance. The hashes are now keyed with the site's key and the round, so a restarted or wiped peer still recognizes a repeated request. A random salt would have needed storage. Distances are rounded up to 8 bits, so `clipped_mean` clips by at most 0.8% too much.

Forward secrecy was left out. It needs a fresh key of every member in the ledger before the masks are computed, and a rule for members that are offline or restart.

## Speed

This section and the next are the first attempts. [secure-round-speed.md](secure-round-speed.md) has the present data path and its figures.

| Change | Gain by itself |
|---|---|
| GCM's keystream instead of CTR's | 2.6 to 1.6 CPU seconds for 40 masks of an 800 MB model. `AESGCM.encrypt_into` took 1.3, but needs a newer `cryptography` than the project requires. |
| Codes at the predicted scale are computed while the update arrives | One read and hash less of the update and of the base model, for 320 MB more memory (0.73 to 1.06 GB). Its time was not isolated from the machine's load. |
| Native unpacking of a sum | 2.2 to 0.02 ms for each chunk, between the decision and the gather |
| A final scale remembers the limits of absent sites | Rounds with a late second upload fell from about 21% to 10% in a model of 40 uneven sites with 10% stragglers. The rest are the rounds that the site with 52% of the samples misses. A returning site with 96% of them still forces a new scale. |
| Hashing and writing the staged update in a worker thread | **None**, so it was dropped. With 3 peers and 400 MB, three alternating runs committed in 4.7 to 4.9 s against 4.2 to 5.6, with 0.6 more CPU seconds. |

**The target of 7 s at 800 MB was missed.** On 16 virtual machines with 1 Gbit/s and 50 ms, before the native unpacking, a round committed in 10.0 s (`int8`: 5.4) and the first in 14.2, with 12.7 CPU seconds and 1.06 GB. The submission and upload took 6.0 s on the slowest machine, whose event loop was saturated. The last sums, their copies and the fsync took 1.0, the decision 0.1, and the unmasking, gather and commit 2.9. A plain round overlaps the gather with the upload, which the decision forbids here. The next step would be one native call per batch that measures, encodes and masks, off the event loop.

The first round has no scale until an update is complete, and usually replaces it when the last one arrives. With 20 peers, 40 MB and links of 30 to 1,000 Mbit/s, it committed 8.7 s after the deadline, and a round that kept its scale after 1.2 s. At 800 MB and 30 Mbit/s, a second upload takes 80 s.

## What a round waits for

`close_round --parameters 200000000 --secure-aggregation --rounds 3` on 8 virtual machines with 4 cores, 1 Gbit/s and 50 ms, with sampled traffic. With 8 owners, the copies add 25% to the scatter, against 5% with 40. The second round of f5a5ffb:

| Seconds | Phase | Median MB/s sent | Limit |
|---|---|---|---|
| 0 to 2.1 | The median submission | 25 to 38 | Probably the GIL: the peer uses under 2 of 4 cores, and a chunk takes about eight native calls |
| 2.1 to 6.3 | The rest of the scatter, and the copies | 94 to 107, then falling | The link, then the slowest machine |
| 6.3 to 7.0 | The last fsync, and the decision's votes | 6 | |
| 7.0 to 9.5 | Release, unmasking, gather and commit | 56 to 85 | The link needs 1.4 s |

A first round sends 850 MB at 60 to 85 MB/s, and the link is then idle for about 1.5 s before the decision. In the rounds marked "moved", the leader moved a slow owner's chunks late, which repeats that share's upload and the copies.

| Variant; one run each | First round | Later rounds | Slowest submission of the later rounds |
|---|---|---|---|
| Unchanged: a640abb | 18.4 | 11.0, 10.5 | 3.6, 3.9 |
| Unchanged: f5a5ffb | 15.6 | 9.5, 10.0 | 2.7, 3.0 |
| Unchanged: 02dd1ed | 17.8, moved | Not run | |
| Cache and streamed file | 20.1, moved | 13.9, 14.9 | 7.1, 7.9 |
| Cache, streamed file and early prediction | 19.9, moved | 10.9, 9.3 | 3.8, 4.0 |
| Streamed file and early prediction | 18.3, moved | 15.2, moved; 11.0 | 4.0, 4.0 |
| Early prediction | 19.0 | 12.2, 10.5 | 6.7, 3.7 |

**None gained more than the machines' noise, so none was kept,** and the targets of 7 and 8 s are still missed.

- **The cache** (`experiments/masked_chunk_cache.patch` in f5efc94) masks and hashes chunks in worker threads, ahead of the requests. **A wrong guess** was that masking on the event loop limits the upload. In a first round the loop's load fell from about 87% to 55 to 80%, but the rate did not rise, and during a submission it stayed at 30 MB/s.
- **The streamed file** (`experiments/streamed_masked_sums.patch` in f5efc94) writes the masked sums as they arrive. It was not measured on slow disks, where it should gain most.
- **Early prediction** adds the masked chunks once every site has announced an update. The link is the limit until the seal anyway.

**Kept: a predicted list in the margin before a deadline.** The members add, copy and save its masked sums, so the decision can be proposed with the seal. Nothing is released before that decision, and the sums of a wrong prediction stay under their self masks, like those of a replaced list. With `--stragglers 0.13 --seed 3 --rounds 2`, in seconds after the deadline:

| `--interval` | Variant; one run each | Second round: first vote for the decision; commit | First round's commit |
|---|---|---|---|
| 24 | No prediction (f5a5ffb) | 2.0; 4.9 | 10.5, with an inclusion of 48% |
| 24 | Prediction and streamed file | 0.6; 3.6 | 7.8, with 34% |
| 24 | Prediction; one submission ended 1.0 s after the deadline | 3.9; 7.0 | 15.8, with 48% |
| 36 | No prediction (02dd1ed) | 4.0; 8.1 | 9.5 |
| 36 | Prediction, as kept | 1.5; 4.3 | 10.5, moved |

The gain is at most the margin of 2 s, so part of the last difference is noise. Workloads E and H were not run.

## Beside Flower's SecAgg+

Seconds until the last of 40 sites holds a merged model of 20 MB, on the same 7 cores of a busy machine. Each cell is one run, because Flower's took too long to repeat. Tests shared the cores during both runs at 100 Mbit/s.

| System | Loopback | 100 Mbit/s |
|---|---|---|
| `close_round --secure-aggregation --rounds 4`: first round; later ones | 4.9; 4.4 to 4.9 | 10.5; 6.5 to 10.6 |
| Flower 1.42: first round | 165 | 298 |

Flower ran a SuperLink and 40 SuperNodes without TLS, with `secaggplus_mod` and `SecAggPlusWorkflow(9, 5, max_weight=1.0, clipping_range=128.0)`, so each site had 8 pair masks against our 39. Its averages were right. Much of its time is the runtime's and not the protocol's: 10 sites with 40 kB took 65 s per round.

## Checks

| Check | Result |
|---|---|
| Simulator: 800 secure schedules among seeds 0 to 3,762 | No violation. 3,634 merges equal the reference bit for bit. |
| Simulator: one list per round is unmasked (`simulator/unmasking.py`) | The planted bug `sealed_list_unmasked` breaks it in 7 of 25 secure schedules. |
| `python -m checker run --peers 7 --seed 11 --seconds 90 --outbound-only 4 --study secure_aggregation=true` | Passed: 125 rounds, 24 disk losses and 9 membership changes. All 114 merges were recomputed from the sites' codes. |
| `close_round`, 40 peers, 20 MB, 100 Mbit/s, 7 busy cores; one run | Quiet rounds commit in 3.5 to 4.4 s. With a killed leader or owner they take 5.2 and 5.4 s, with a paused one 6.6 and 6.1, and with a cut-off owner 6.2. Each merges the other 39 updates. |
| Fashion-MNIST on 40 real peers, five seeds, as in [performance.md](../docs/performance.md#model-quality) | Accuracy 79.3 ± 3.8%, a change of -0.19 ± 0.18 points from `lossless`. Error of a round: 2.4% in the median, and 3.8% at worst. |
| The demo, five seeds | AUC 0.9783 ± 0.0026, a change of -0.0005 ± 0.0014 |

The accuracy was lower than that of `lossless` in four of five seeds. The change is small beside the seeds' spread, but five seeds do not exclude a real loss of 0.2 points. The last two rows predate the dither of vectors and the rounding of distances.

The simulator found one bug: after the decision, the planner read the announcement time of a listed site that it had never heard announce.

## A new scale on uneven links

In the first round of workload E, the leader took a new scale from 29 updates, 6 s before the seal. That restarted all uploads, and the planner then dropped 16 slow sites as `upload_too_slow`: the round committed after 26 s with an inclusion of 21%. A site's cutoff now moves by the upload time that the new scale has cost it, at most by one interval. The same round then merged every timely update, and committed 138 s after the deadline, although one upload at 30 Mbit/s needs about 85 s; the rest was not traced. Not tried: a first scale with room for the sites that have yet to submit.

## The recognizer of weight decay stays

Updates now declare their untrained tensors, and the callbacks do so automatically. But a program for `Client` or HTTP that was written for 0.4.0 declares nothing. Without `masking/weight_decay.py`, its AdamW step in another site's head would count as a contribution again, and expose that site. The recognizer now skips a matrix once one of its runs is trained, so it reads a few elements per matrix.
