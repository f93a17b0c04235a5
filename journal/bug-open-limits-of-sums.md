# Open bugs of the merge and of secure aggregation

**Found by** models that read the code for the list of known bugs, or acted as testers of the caveats. No fix for these was written; each section says what stands in the way. No code changed, so there is no cost. The expected failures are in `tests/peer/test_known_leaks.py`, and the one of sign updates in `tests/merge/test_withheld_tensors.py`.

## Exactly *k* sites stall after a revert: no fix is possible

Let the earlier sum be *S* = Σ *w*ᵢ*u*ᵢ over *k* sites, and let site 1 repeat *u*₁ in *S*′ with any weight *v*₁ > 0. Then *S*′ - (*v*₁ / *w*₁) *S* has no term of site 1, and so has at most *k* - 1 sites. With *v*₁ = 0, *S*′ itself has *k* - 1. The only safe case is that the difference vanishes, and that is merged already. Perturbing the base model would only turn the repeat into a near one. The trainer has to submit other weights, and `no_merge` names it.

## A sum of sign updates can be solved: no fix within the error bound

With weights 2 and 3, the four sums of two signs are at least 2 apart, and the bound of 5% allows an error of 0.3 for a total weight of 6. Noise that confuses them is differential privacy, which the trainer must add.

## Nearly equal updates, three sums, and successors

A site recognizes a repeat by its hash, and keeps no earlier update. Equal public distances are no substitute, because independent steps of a large model have equal norms too, and *k* sites would then stall after every revert. A fix could put a sketch of the update in its header, encrypted under the site's own key, and compare the sketches. Three sums need a search over combinations of earlier sums, whose members the headers do not list. A successor lacks the predecessor's headers.

## No forward secrecy

Pair seeds and share keys are derived from the identity keys, so that a restarted peer needs no secret state. Ephemeral keys need an exchange in each round, and their deletion from disks and backups.

## A former member keeps relays and large frames

A removed site hands over models and scores, through relays if it is outbound-only, and may do so at any later time. The ledger does not record the end of that handover, so a member cannot tell when to withdraw the rights. The key reads nothing after its last round.
