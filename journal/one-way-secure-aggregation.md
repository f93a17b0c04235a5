# Secure aggregation is one-way, and updates declare untrained tensors

## Problem

Release 0.4.0 inferred privacy from an update's values. It recognized a step of only weight decay, kept a digest of every matrix of every plain update, and searched the ledger for the consent of removed sites before a plain repeat. Fourteen of its known issues were gaps in these detectors, or stalls that they caused. Every plain round paid for the digests with a CRC pass over the update and up to 128 KiB per entry.

## Options

| Option | Result |
|---|---|
| A further detector for each gap | Rejected. Two consecutive ordinary sums of four sites give an absent site's step to within 2 to 15%, without any revert, so no detector of repeats makes sums private. |
| Fixed cohorts that merge wholly or not at all | Not built. They hide an absent site, but each absence excludes its cohort. |
| Refuse whatever gives one base model a plain and a masked sum | Chosen: three rules in `ledger/secure_mode.py`. The digests of plain matrices, their cache and the search for consent are deleted. |
| Recognize Adam's L2 term from the values | Rejected. Its step depends on the optimizer's private moments. |
| Delete the recognition of 0.4.0, and rely on declarations | Built, and reverted. A `Client` program with AdamW that 0.4.0 protected would have leaked after the upgrade, without any error. |
| Refuse a secure update without a declaration | Rejected. It would stop every existing `Client` and HTTP trainer of a secure study, and an empty list would silence it. |
| The trainer declares the tensors without a gradient | Chosen. Members are trusted, and the callbacks see the gradients. |

The declaration is in the file's metadata, because a query string has no room for 20,000 names. The peer replaces a declared tensor with the base model's. So the ledger needs no field, and the existing rule for unchanged tensors counts the contributors. The cost is that such a site's decay of that tensor is not merged.

## Tests that were replaced

| Deleted | Replacement |
|---|---|
| `test_l2_penalty_of_adam_is_recognized`, and the two other expected failures of `test_decayed_matrices.py` | `tests/peer/test_untrained_tensors.py`, `tests/client/test_torch_untrained.py` |
| `test_plain_repeat_of_a_withheld_matrix_needs_the_consent_of_a_removed_site`, and the other tests of a plain round after a masked one | `tests/ledger/test_secure_mode.py`: that sequence is refused. |
| `test_matrix_with_the_values_of_the_preceding_plain_round_is_withheld` | None. It is a case of the limit on consecutive sums. |

## Limits

These moved from the known issues to the manual. The tests that show them stay marked as expected failures.

- Similar updates after a revert, and one larger deviation among small ones, are cases of the limit on consecutive sums.
- A trainer that declares nothing, and decays a matrix other than by one factor, counts as its contributor. Its step is indistinguishable from training.
- With exactly *k* sites, some multiple of the earlier sum cancels a repeated update at any weight, so no merge is safe until the seed changes.
- A site that dominates its group's sum has no safe merge either. Removing it is the members' decision.
- The rotation spreads the rounding noise over a run. Only public flags can remove it, and a flag per element would be as large as the update.
