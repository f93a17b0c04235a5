# A repeat of a round of 0.3.0 revealed one site's larger deviation

- **Found by** a model acting as tester of the fix in bug-upgrade-hides-a-near-repeat.md, of which it is a regression.
- **Symptom:** after a revert, one site's step deviated by 1% and the others' by one unit in the last place. The round merged, so that site dominated the difference of the two models.
- **Cause:** a header of 0.3.0 has no sketch, and `list_earlier_sums` gave each step of nearly the same length the level of rounding noise. The deviations then counted as equal, and as hiding each other.
- **Fix:** such a deviation is unknown, and hides no other. The round is refused, and the next one is reweighted.
- **Sibling:** both public distances had to fit, so a near repeat with other BatchNorm statistics passed as a new step. Only the matrices are compared now, as in a sketch.
- **Cost:** new steps of the earlier length lose a round, and with exactly *k* sites they stall, as below. Before, they stalled only if some of the sites kept their length.
- **Tests:** those with `without_sketches` in `tests/peer/test_earlier_sums.py`.

## Exactly *k* sites stall if a new step has the earlier length: no fix is possible

Adam's steps often keep their length when the seed changes: 16 to 68 of 100 did in `python -m experiments.stricter_exposure_rules`, more with a larger model. Of the earlier step *u*₁, the peers hold only its hash, its rounded lengths and the sum *S*. Take any new step *v* with those lengths. Unless site 1 outweighs all others, those records also fit a history in which *u*₁ was *v* plus rounding noise, and the other steps made up the rest of *S*. In that history, any merge of *k* sites reveals a sum of *k* - 1, or site 1's deviation. A peer cannot distinguish the two, so it refuses both.

Evidence from the refused rounds does not help. Their sketches show that the trainer's steps vary, but a restart with a fixed seed then returns to *u*₁.

The warning `no_merge` used to advise only a new seed, which may not end this stall. It now also asks for a step that is 2% longer or shorter, which does. The expected failure is `test_three_sites_merge_new_steps_of_the_same_length_without_sketches`.
