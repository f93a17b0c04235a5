# What format 6 changes in a merge, and what it leaves

This is the outcome of item 7 of [the plan](format-6.md).

| Bug | Rule | Difference from the plan |
|---|---|---|
| [A distant update](bug-distant-update-is-merged.md) | `limits_update_weights` | [Other constants, and no setting](update-weights.md) |
| [A dominant site](bug-dominant-site-stops-secure-merges.md) | The same | Not planned |
| [Small 16-bit steps](bug-secure-bfloat16-training-is-withheld.md) | `limits_dither` | Not planned |
| [Pruned weights](bug-pruned-weights-stay-near-zero.md) | `keeps_pruned_zeros` | Not planned |
| [A changing mask value](bug-large-constant-stops-a-vector.md) | `separates_large_values` | The second peak takes unused bits of the summary, so a header keeps its size. |
| Only the leader applied the rule for shrunk tensors | `requires_shrinkage_rule` | No field `shrunk_tensors`: the negative items of `decayed_matrices` already carry it, and format 5 needs that code anyway. |

## Not done

**The format does not select a plateau scheduler's score.** The rule runs in the trainer, and a trainer of 0.5.0 can train through a later peer in any format. So format 6 would not make the two releases agree. In format 5 they would, but only by giving every trainer the mean that [stops the training](bug-missed-round-collapses-the-learning-rate.md), which is the worse bug. A peer cannot refuse the affected trainers either, because no request says that a script has such a scheduler. This is an argument from the code, without a prototype.

**A layer in which weight decay outweighs the gradient at some sites** stays withheld. A lower weight for the other sites would hide them only if it made their steps as small as the data's part of the shrunk steps. No peer knows that part, and [it may be 0](bug-trained-tensors-count-as-shrunk.md).

**Unchanged elements and pruned weights in a secure round** need an OR or an AND of one bit per element. A masked sum of *n* bits needs log2(*n* + 1) bits, which is 7 for a full group, and then tells how many sites change each element. So it would mark every element that one site changes alone. Random flags hide the count, and [double the upload while they still lose changes](bug-rounding-changes-signs-and-constants.md).

**The small elements of a non-negative matrix, and the rows of a narrow update,** were not attempted.

**A repeat after a revert,** and **a matrix that repeats the last plain round,** depend on no rule of the ledger. Their arguments hold in any format ([the first](bug-open-limits-of-sums.md), [the second](bug-matrix-repeats-the-preceding-plain-round.md)).
