# A kernel that became wrong inside a stage committed a wrong model

**Found by** a model acting as tester of faults in a peer's memory, which inverted opcodes in the kernels of unchanged peers.

**Symptom.** Up to 16% of the weights were wrong, mostly without a warning, in three cases:

- An owner inherited chunks with lower indices after the fault began.
- An update had the model's last tensor first.
- The owner crashed or stalled after the fault began, or the fault ended before its last chunk.

**Cause.** The self-test ran with a stage's first and last chunk, and after a move. Both runs of any other batch were wrong alike, and the members kept that result.

**Fix.** `StageCheck` runs the self-test between the two runs of every batch. One uninterrupted fault that changes both runs must also cover the self-test, so no stored batch depends on a later check. This deletes the self-tests of the first batch, the last batch and the move.

**Rejected.** A self-test after both runs misses a fault that ends just before it.

**Cost.** The self-test's share of a peer's remaining CPU time, from `python -m experiments.check_cost --peers 4 --rounds 4`, in one run each on four cores of a loaded AMD EPYC:

| Parameters | `lossless` | `int8` | Secure |
|---|---|---|---|
| 50 million, [earlier measurement](checked-merges.md#cost) | 0.2% | 0.4% | 1.0% |
| 50 million | 3.4% | 5.4% | 7.7% |
| 1 million | | 4.2% | 8.9% |

The first version ran the plain case and both masked cases in a secure study, for 17.5% and 22.1%. A stage now runs only the case of its code size.

**Tests.** `tests/peer/test_stage_self_tests.py` tries every start and end of a fault, in four orders of the batches.
