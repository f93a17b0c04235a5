# The privacy budget

## Problem

Masking hides one round's update, but two sums can reveal an absent site's step (one-way-secure-aggregation.md). The Opacus example gave a site a bound, but kept its count in a local file, which a restore or a wiped disk resets, and no other member could require or see it.

## Decisions

| Question | Choice | Rejected, without a prototype |
|---|---|---|
| What a command spends | A run's total steps, applied as a maximum | One charge per update needs a record of which reservations are used. The peer stores no update, so after a restart it could not tell a resent update from a retrained one. Per-round reservations waste the rest of each timed round. |
| Who computes epsilon | The signer. The command has the result and the hash of its account. | SciPy in the state machine would make the checkpoint depend on the machine, and every member import it. Computing it only for display would make a bundle's summary differ between machines. |
| The account's content | Steps per mechanism, at most 100 mechanisms | The 156 Rényi divergences have a fixed size, but take 1.4 kB per site in each checkpoint, and nobody could recompute them. |
| When the callback reserves | Before the steps | Reserving before the submission only would let a crashed trainer's optimizer checkpoint carry steps that were never spent. |
| Changing the budget | Never, also not in a successor | Unanimous approval would not cover former members, or sites that approve automatically. |
| Concurrent studies | One chain of successors per data set, enforced by the consortium's ledger | An account in the consortium's ledger would make each round depend on a second majority. A check of the site's own study directories fails after a wipe. |

## The accountant

| Library | Result |
|---|---|
| Opacus | Imports PyTorch. |
| `dp-accounting` 0.7.0 | Its pin of `typing-extensions~=4.9.0` conflicts with PyTorch 2.13. |
| `dp-accounting` 0.6.0, Rényi | Chosen, as an extra. One mechanism takes up to 0.25 s once, and every further total is a sum of vectors. |
| Privacy loss distributions | Tighter, but each total needs a convolution. Not measured. |

| Noise multiplier, rate, steps | This epsilon | Opacus's Rényi accountant |
|---|---|---|
| 1.1, 0.01, 1,000 | 1.71177 | 1.71177 |
| 0.8, 0.05, 200 | 8.743 | 8.732 |
| 0.6, 0.004, 10,000 | 9.611 | 9.596 |
| The second, then 2, 0.2, 100 and 5, 0.5, 20 | 10.811 | 10.699 |

Delta is 1e-5. So the example, whose noise Opacus calibrates for 200 steps, gets 199. Like Opacus, the accountant picks the best order afterwards. That assumes that a noise schedule does not depend on the released models.

## Measurement

Five peers on three cores of a busy machine, one run: the first reservation took 0.96 s with the import, and the next 50 a median of 25 ms and at most 65 ms. Three sites of the example with 20 steps per round needed 9 decisions in round 1, and 2 or 3 in each later one. Larger studies were not measured.

## Wrong guesses

- The two Rényi accountants were expected to agree within 0.2%. A composition with high sampling rates differs by 1.05%, on the safe side.
- A negative divergence from rounding, for which the library reports an epsilon of 0, seemed dangerous. The test passed without the clamp: the value was -2.5e-23, which any real mechanism outweighs.
- The callback's step count seemed harmless. With `BatchMemoryManager` it counted partial batches, which reveal the sizes of the Poisson samples.
- Opacus's validator seemed to refuse every BatchNorm. It accepts one without trainable parameters, which still mixes the records.
- The first callback broadcast its run to the other ranks, which cannot be pickled. Only a trial with two ranks showed that, and it is now a test.
- A copy of the account seemed safe for a replacement under another name. The site could return to its first name and spend the remainder again: 18 steps of 10, on real peers. Merging two accounts would need the accountant in the state machine, so the replacement now shares the account.
- "Fix no seed" seemed enough. Hugging Face's Trainer sets 42 by default, and two studies got identical noise. The callback now gives Opacus its own generators. A new seed for each step was rejected, because PyTorch's CPU generator uses 32 bits of it, so noise would repeat.
- Only buffers seemed to change without noise. An embedding with `max_norm` moved the row of the records' only token by 7.85, and the others by 0.06.
